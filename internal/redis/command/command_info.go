package command

import (
	"slices"
	"strings"
)

func init() {
	newSubcommand := func(name string, arity int, handler func(*Context) error) *Command {
		return &Command{Name: name, Arity: arity, Scope: ScopeConnection, Handler: handler, Complexity: "O(N) in the number of commands"}
	}
	container := newSubcommand("command", -1, runCommandInfo)
	container.Subcommands = []*Command{
		newSubcommand("count", 2, runCommandCount),
		newSubcommand("info", -2, runCommandInfo),
		newSubcommand("docs", -2, runCommandDocs),
		newSubcommand("list", -2, runCommandList),
		newSubcommand("getkeys", -3, runCommandGetKeys),
		NewHelpCommand("command"),
	}
	RegisterGroup("server", container)
}

// NewHelpCommand returns a HELP subcommand that lists the subcommands of containerName.
func NewHelpCommand(containerName string) *Command {
	return &Command{Name: "help", Arity: 2, Scope: ScopeConnection, Complexity: "O(1)", Handler: func(c *Context) error {
		subcommands := commandsByName[containerName].Subcommands
		c.Reply.WriteArrayHeader(1 + len(subcommands))
		c.Reply.WriteSimple(strings.ToUpper(containerName) + " <subcommand> [<argument> ...]. Subcommands are:")
		for _, subcommand := range subcommands {
			c.Reply.WriteSimple(strings.ToUpper(subcommand.Name))
		}
		return nil
	}}
}

// selectCommands returns the rows that the arguments name, with nil for an
// unknown name, or all supported rows if there is no name.
func (c *Context) selectCommands() []*Command {
	if len(c.Args) <= 2 {
		return listSupported()
	}
	var commands []*Command
	for _, name := range c.Args[2:] {
		command := FindByFullName(name)
		if command != nil && command.Has(Unsupported) {
			command = nil
		}
		commands = append(commands, command)
	}
	return commands
}

func listSupported() []*Command {
	return slices.DeleteFunc(ListCommands(), func(command *Command) bool { return command.Has(Unsupported) })
}

func runCommandCount(c *Context) error {
	c.Reply.WriteInt(int64(len(listSupported())))
	return nil
}

func runCommandInfo(c *Context) error {
	commands := c.selectCommands()
	c.Reply.WriteArrayHeader(len(commands))
	for _, command := range commands {
		if command == nil {
			c.Reply.WriteNull()
		} else {
			WriteCommandInfo(c.Reply, command)
		}
		if err := c.CheckReplySize(); err != nil {
			return err
		}
	}
	return nil
}

func runCommandDocs(c *Context) error {
	return c.writeCommandDocs(slices.DeleteFunc(c.selectCommands(), func(command *Command) bool { return command == nil }))
}

func (c *Context) writeCommandDocs(commands []*Command) error {
	c.Reply.WriteMapHeader(len(commands))
	for _, command := range commands {
		c.Reply.WriteBulkString(command.FullName)
		fields := []string{"summary", command.Note, "since", "1.0.0", "group", command.Group, "complexity", command.Complexity}
		c.Reply.WriteMapHeader(len(fields)/2 + min(len(command.Subcommands), 1))
		for _, field := range fields {
			c.Reply.WriteBulkString(field)
		}
		if len(command.Subcommands) > 0 {
			c.Reply.WriteBulkString("subcommands")
			if err := c.writeCommandDocs(command.Subcommands); err != nil {
				return err
			}
		}
	}
	return c.CheckReplySize()
}

func parseCommandFilter(args [][]byte) (accepts func(*Command) bool, err error) {
	switch {
	case len(args) == 0:
		return func(*Command) bool { return true }, nil
	case len(args) != 3 || !IsKeyword(args[0], "filterby"):
		return nil, ErrSyntax
	}
	value := strings.ToLower(string(args[2]))
	switch {
	case IsKeyword(args[1], "module"):
		return func(*Command) bool { return false }, nil
	case IsKeyword(args[1], "aclcat"):
		return func(command *Command) bool { return slices.Contains(command.ListCategories(), "@"+value) }, nil
	case IsKeyword(args[1], "pattern"):
		return func(command *Command) bool { return MatchGlob([]byte(value), []byte(command.FullName)) }, CheckNamePatternSize(len(value))
	}
	return nil, ErrSyntax
}

func runCommandList(c *Context) error {
	accepts, err := parseCommandFilter(c.Args[2:])
	if err != nil {
		return err
	}
	var names ScanPage
	for _, container := range listSupported() {
		for _, command := range append([]*Command{container}, container.Subcommands...) {
			if accepts(command) {
				names.Add([]byte(command.FullName))
			}
		}
	}
	names.writeElements(c.Reply)
	return nil
}

func runCommandGetKeys(c *Context) error {
	args := c.Args[2:]
	if findCommand(args[0]) == nil {
		return Error("ERR Invalid command specified")
	}
	command, err := Lookup(args)
	if err != nil {
		return Error("ERR Invalid number of arguments specified for command")
	}
	keys := command.AppendKeys(nil, args)
	if len(keys) == 0 && command.Group != "scripting" {
		if command.Keys.isMovable() {
			return Error("ERR Invalid arguments specified for command")
		}
		return Error("ERR The command has no key arguments")
	}
	c.Reply.WriteArrayHeader(len(keys))
	for _, key := range keys {
		c.Reply.WriteBulk(key)
	}
	return nil
}
