package command

import (
	"bytes"
	"strings"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// FindByFullName returns the row named "get" or "object|encoding", or nil.
func FindByFullName(fullName []byte) *Command {
	name, subcommandName, hasSubcommand := bytes.Cut(fullName, []byte("|"))
	command := findCommand(name)
	if command != nil && hasSubcommand {
		return command.findSubcommand(subcommandName)
	}
	return command
}

// WriteCommandInfo writes the entry of command in the reply of COMMAND.
func WriteCommandInfo(w *resp.Writer, command *Command) {
	w.WriteArrayHeader(10)
	w.WriteBulkString(command.FullName)
	w.WriteInt(int64(command.Arity))
	writeSimpleSet(w, command.listFlagNames())
	w.WriteInt(int64(command.Keys.First))
	w.WriteInt(int64(command.Keys.Last))
	w.WriteInt(int64(command.Keys.Step))
	writeSimpleSet(w, command.ListCategories())
	w.WriteSetHeader(0) // tips
	writeKeySpecs(w, command)
	w.WriteArrayHeader(len(command.Subcommands))
	for _, subcommand := range command.Subcommands {
		WriteCommandInfo(w, subcommand)
	}
}

type flagName struct {
	flag Flags
	name string
}

var (
	flagNames = []flagName{
		{Write, "write"}, {ReadOnly, "readonly"}, {Admin, "admin"}, {PubSub, "pubsub"}, {NoScript, "noscript"},
		{Blocking, "blocking"}, {Fast, "fast"}, {NoAuth, "no_auth"}, {NoMulti, "no_multi"},
	}
	categoryNames = []flagName{
		{Write, "@write"}, {ReadOnly, "@read"}, {Admin, "@admin"}, {Admin, "@dangerous"}, {Blocking, "@blocking"}, {Fast, "@fast"},
	}
)

func (c *Command) selectNames(candidates []flagName) (names []string) {
	for _, candidate := range candidates {
		if c.Has(candidate.flag) {
			names = append(names, candidate.name)
		}
	}
	return names
}

func (c *Command) listFlagNames() []string {
	names := c.selectNames(flagNames)
	if c.Keys.isMovable() && !c.Keys.HidesExtra {
		names = append(names, "movablekeys")
	}
	return names
}

// ListCategories returns the command's ACL categories, such as "@write".
func (c *Command) ListCategories() []string {
	categories := c.selectNames(categoryNames)
	if !c.Has(Fast) {
		categories = append(categories, "@slow")
	}
	switch c.Group {
	case "", "server", "cluster":
		return categories
	case "generic":
		return append(categories, "@keyspace")
	case "transactions":
		return append(categories, "@transaction")
	}
	return append(categories, "@"+strings.ReplaceAll(c.Group, "-", ""))
}

func writeSimpleSet(w *resp.Writer, names []string) {
	w.WriteSetHeader(len(names))
	for _, name := range names {
		w.WriteSimple(name)
	}
}

type specField struct {
	name  string
	value any // an int or a string
}

func writeKeySpecs(w *resp.Writer, command *Command) {
	keys := command.Keys
	specCount := 0
	for _, isPresent := range []bool{keys.First != 0, keys.CountIndex != 0, keys.AppendExtra != nil} {
		if isPresent {
			specCount++
		}
	}
	w.WriteSetHeader(specCount)
	if keys.First != 0 {
		lastKey := keys.Last
		if lastKey > 0 {
			lastKey -= keys.First
		}
		writeKeySpecHead(w, command, "index", specField{"index", keys.First})
		writeKeySpecStep(w, "find_keys", "range", specField{"lastkey", lastKey}, specField{"keystep", keys.Step}, specField{"limit", 0})
	}
	if keys.CountIndex != 0 {
		writeKeySpecHead(w, command, "index", specField{"index", keys.CountIndex})
		writeKeySpecStep(w, "find_keys", "keynum", specField{"keynumidx", 0}, specField{"firstkey", 1}, specField{"keystep", 1})
	}
	if keys.Keyword != "" {
		// The search starts after the name, or after "GROUP group consumer".
		writeKeySpecHead(w, command, "keyword", specField{"keyword", keys.Keyword}, specField{"startfrom", -command.Arity - 3})
		writeKeySpecStep(w, "find_keys", "range", specField{"lastkey", -1}, specField{"keystep", 1}, specField{"limit", 2})
	} else if keys.AppendExtra != nil {
		writeKeySpecHead(w, command, "unknown")
		writeKeySpecStep(w, "find_keys", "unknown")
	}
}

func writeKeySpecHead(w *resp.Writer, command *Command, searchType string, fields ...specField) {
	w.WriteMapHeader(3)
	w.WriteBulkString("flags")
	if command.Has(ReadOnly) {
		writeSimpleSet(w, []string{"RO", "access"})
	} else {
		writeSimpleSet(w, []string{"RW", "access", "update"})
	}
	writeKeySpecStep(w, "begin_search", searchType, fields...)
}

func writeKeySpecStep(w *resp.Writer, name, stepType string, fields ...specField) {
	w.WriteBulkString(name)
	w.WriteMapHeader(2)
	w.WriteBulkString("type")
	w.WriteBulkString(stepType)
	w.WriteBulkString("spec")
	w.WriteMapHeader(len(fields))
	for _, field := range fields {
		w.WriteBulkString(field.name)
		if text, isText := field.value.(string); isText {
			w.WriteBulkString(text)
		} else {
			w.WriteInt(int64(field.value.(int)))
		}
	}
}
