package command

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

func init() {
	const inKeys, deleteComplexity = "O(N) in the number of keys", "O(N) in the number of keys, whatever their size"
	RegisterGroup("generic",
		&Command{Name: "del", Arity: -2, Flags: Write | FreesSpace, Keys: AllKeys, Handler: runDel, Complexity: deleteComplexity},
		&Command{Name: "unlink", Arity: -2, Flags: Write | FreesSpace | Fast, Keys: AllKeys, Handler: runDel, Complexity: deleteComplexity},
		&Command{Name: "exists", Arity: -2, Flags: ReadOnly | Fast, Keys: AllKeys, Handler: runExists, Complexity: inKeys},
		&Command{Name: "touch", Arity: -2, Flags: ReadOnly | Fast, Keys: AllKeys, Handler: runExists, Complexity: inKeys, Note: "Same as EXISTS: access times are not kept."},
		&Command{Name: "type", Arity: 2, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: runType, Complexity: "O(1)", Note: "The type of a ONCE token is `once`."},
		&Command{Name: "rename", Arity: 3, Flags: Write, Keys: FirstTwoKeys, Handler: newRenameHandler(true), Complexity: "O(1)"},
		&Command{Name: "renamenx", Arity: 3, Flags: Write | Fast, Keys: FirstTwoKeys, Handler: newRenameHandler(false), Complexity: "O(1)"},
		&Command{Name: "copy", Arity: -3, Flags: Write, Keys: sourceAndDestination, Handler: runCopy,
			Complexity: "O(N) in the size of the value", Note: BuildNote},
	)
}

func runDel(c *Context) error {
	var deletedCount int64
	for _, key := range c.Args[1:] {
		if c.DeleteKey(key) {
			deletedCount++
		}
	}
	c.Reply.WriteInt(deletedCount)
	return nil
}

func runExists(c *Context) error {
	var existingCount int64
	for _, key := range c.Args[1:] {
		if record := c.Lookup(key); record.Exists() {
			existingCount++
		}
	}
	c.Reply.WriteInt(existingCount)
	return nil
}

func runType(c *Context) error {
	c.Reply.WriteSimple(c.Lookup(c.Args[1]).Type.String())
	return nil
}

func newRenameHandler(replaces bool) func(*Context) error {
	return func(c *Context) error {
		source, destination, isAllowed := c.lookupTransfer(replaces)
		if !source.Exists() {
			return ErrNoSuchKey
		}
		if isAllowed && !bytes.Equal(source.Key, destination.Key) {
			c.Rename(&source, &destination)
		}
		if replaces {
			c.Reply.WriteOK()
		} else {
			c.WriteFlag(isAllowed)
		}
		return nil
	}
}

func (c *Context) lookupTransfer(replaces bool) (source, destination keyspace.Record, isAllowed bool) {
	source, destination = c.Lookup(c.Args[1]), c.Lookup(c.Args[2])
	return source, destination, source.Exists() && (replaces || !destination.Exists())
}

func runCopy(c *Context) error {
	replaces := false
	for options := c.Args[3:]; len(options) > 0; options = options[1:] {
		if IsKeyword(options[0], "replace") {
			replaces = true
			continue
		}
		if !IsKeyword(options[0], "db") || len(options) < 2 {
			return ErrSyntax
		}
		options = options[1:]
		if database, err := ParseInt(options[0]); err != nil {
			return err
		} else if database != 0 {
			return Error("ERR DB index is out of range")
		}
	}
	if bytes.Equal(c.Args[1], c.Args[2]) {
		return Error("ERR source and destination objects are the same")
	}
	source, destination, isAllowed := c.lookupTransfer(replaces)
	if c.WriteFlag(isAllowed); !isAllowed {
		return nil
	}
	return c.Copy(&source, &destination, c.GetPartialCommitFunc())
}
