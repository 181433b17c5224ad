package command

import (
	"slices"
	"strings"
)

func init() {
	const note = "Users are changed with `slotkv users`."
	RegisterGroup("server", &Command{Name: "acl", Arity: -2, Flags: NoScript, Scope: ScopeConnection, Note: note, Subcommands: []*Command{
		{Name: "whoami", Arity: 2, Flags: NoScript, Scope: ScopeConnection, Handler: runACLWhoAmI, Complexity: "O(1)"},
		{Name: "cat", Arity: -2, Flags: NoScript, Scope: ScopeConnection, Handler: runACLCat, Complexity: "O(N) in the number of commands", Note: note},
		NewHelpCommand("acl"),
	}})
}

func runACLWhoAmI(c *Context) error {
	if c.User == nil {
		c.Reply.WriteBulkString("default")
	} else {
		c.Reply.WriteBulkString(c.User.GetUserName())
	}
	return nil
}

func runACLCat(c *Context) error {
	names := Categories
	if len(c.Args) > 3 {
		return NewArityError("acl|cat")
	} else if len(c.Args) == 3 {
		category := strings.ToLower(string(c.Args[2]))
		if !slices.Contains(Categories, category) {
			return Errorf("ERR Unknown category '%.128s'", c.Args[2])
		}
		names = listCommandNames(func(command *Command) bool { return command.IsInCategory(category) })
	}
	c.Reply.WriteArrayHeader(len(names))
	writeBulkStrings(c.Reply, names...)
	return nil
}
