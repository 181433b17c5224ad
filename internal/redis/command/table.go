// Package command holds the command table, and the argument parsing and replies
// of every command that reads or writes stored data.
package command

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Flags describe a command to the dispatcher and to COMMAND.
type Flags uint16

// The command flags.
const (
	Write        Flags = 1 << iota // may modify data
	ReadOnly                       // reads data; its only effects are expirations
	Admin                          // administrative
	NoScript                       // refused inside a script
	Blocking                       // may return a *BlockedError
	FreesSpace                     // a write that is allowed on a full disk
	Fast                           // O(1) or O(log n)
	PubSub                         // publishes or subscribes
	NoAuth                         // allowed before authentication
	NoMulti                        // refused inside MULTI
	Replaces                       // a write that usually reads only the metadata of its first key
	Unsupported                    // a Valkey command that Lookup refuses, giving Note as the reason
	Importer                       // runs on a slot that a live import has fenced
	MayRunScript                   // is refused if long scripts overload its slot
)

// Scope says what a command operates on, and so who executes it.
type Scope uint8

// The scopes.
const (
	// ScopeSlot commands run with Context.Txn bound to the slot of their keys.
	ScopeSlot Scope = iota
	// ScopeShard commands have no keys and reach data through Context.Host.
	ScopeShard
	// ScopeConnection commands touch no stored data. The server executes those
	// without a Handler itself; a Handler uses only Context.Args and Context.Reply.
	ScopeConnection
)

// Command is one row of the command table.
type Command struct {
	// Name is in lower case. That of a subcommand omits its container.
	Name string
	// Arity counts all arguments, names included; -N means at least N.
	Arity int
	Flags Flags
	Keys  KeySpec
	Scope Scope
	// Group is the command's family, in Valkey's spelling: "string", "sorted-set", ...
	Group string
	// Complexity and Note (limits, differences from Valkey) are documentation.
	Complexity string
	Note       string
	Handler    func(*Context) error
	// Subcommands are selected by the second argument.
	Subcommands []*Command

	// FullName ("get", "object|encoding") and ID (dense, from 0) are set by Register.
	FullName string
	ID       int

	// requestRow is the result of deriveRequestRow, or nil. Such a row has the command as wrapped.
	requestRow, wrapped *Command
}

const maxNameLength = 32

var (
	commandsByName = map[string]*Command{}
	commandCount   int
)

// Register adds rows to the table. It must be called from an init function.
func Register(commands ...*Command) {
	for _, command := range commands {
		if commandsByName[command.Name] != nil || len(command.Name) > maxNameLength {
			panic(fmt.Sprintf("command: name %q is already registered or too long", command.Name))
		}
		commandsByName[command.Name] = command
		command.assignIdentity(command.Name)
		for _, subcommand := range command.Subcommands {
			if subcommand.Group == "" {
				subcommand.Group = command.Group
			}
			subcommand.assignIdentity(command.Name + "|" + subcommand.Name)
		}
	}
}

// RegisterGroup is Register for rows that share a Group.
func RegisterGroup(group string, commands ...*Command) {
	for _, command := range commands {
		command.Group = group
	}
	Register(commands...)
}

func (c *Command) assignIdentity(fullName string) {
	c.FullName, c.ID = fullName, commandCount
	commandCount++
	c.deriveRequestRow()
}

// GetIDLimit returns a bound on Command.ID, for tables indexed by it.
func GetIDLimit() int { return commandCount }

// ListCommands returns the top-level commands, sorted by name.
func ListCommands() []*Command {
	return slices.SortedFunc(maps.Values(commandsByName), func(first, second *Command) int {
		return strings.Compare(first.Name, second.Name)
	})
}

// Has reports whether the command has any of flags.
func (c *Command) Has(flags Flags) bool { return c.Flags&flags != 0 }

// Lookup resolves the command or subcommand of args, which must not be empty,
// and checks its arity.
func Lookup(args [][]byte) (*Command, error) {
	command := findCommand(args[0])
	if command == nil {
		return nil, newUnknownCommandError(args)
	}
	if command.Has(Unsupported) {
		return nil, Errorf("ERR unsupported command '%s': %s", command.Name, command.Note)
	}
	if len(command.Subcommands) > 0 && len(args) > 1 {
		subcommand := command.findSubcommand(args[1])
		if subcommand == nil {
			return nil, Errorf("ERR unknown subcommand '%.128s'. Try %s HELP.", args[1], strings.ToUpper(command.Name))
		}
		command = subcommand
	}
	if len(args) != command.Arity && (command.Arity > 0 || len(args) < -command.Arity) {
		return nil, NewArityError(command.FullName)
	} else if command.Name == "request" {
		return lookupRequestRow(args)
	}
	return command, nil
}

func findCommand(name []byte) *Command {
	if len(name) > maxNameLength {
		return nil
	}
	var lowerName [maxNameLength]byte
	for index, character := range name {
		lowerName[index] = toLower(character)
	}
	return commandsByName[string(lowerName[:len(name)])]
}

func (c *Command) findSubcommand(name []byte) *Command {
	for _, subcommand := range c.Subcommands {
		if IsKeyword(name, subcommand.Name) {
			return subcommand
		}
	}
	return nil
}

// BuildNote is the Note of commands that write their result in bounded log entries.
const BuildNote = "Inside MULTI or a script, limited to 64 MB of writes."

// CheckQueueable fails if the command cannot be part of a transaction. A shard-wide command cannot be atomic with the others.
func (c *Command) CheckQueueable() error {
	if c.Has(NoMulti) || c.Scope == ScopeShard {
		return Errorf("ERR Command '%s' not allowed inside a transaction", c.FullName)
	}
	return nil
}

// AddCommand returns the flags of a transaction that has one more command. It frees space only if all its writes do.
func (f Flags) AddCommand(command *Command) Flags {
	if f&(Write|FreesSpace) == Write || command.Flags&(Write|FreesSpace) == Write {
		return (f | command.Flags) &^ FreesSpace
	}
	return f | command.Flags
}
