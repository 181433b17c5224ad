package command

import "github.com/slotkv/slotkv/internal/redis/keyspace"

func init() {
	newSubcommand := func(name string, arity int, note string, reply func(*Context, *keyspace.Record) error) *Command {
		return &Command{Name: name, Arity: arity, Flags: ReadOnly, Keys: secondKey, Complexity: "O(1)", Note: note,
			Handler: func(c *Context) error {
				if record := c.Lookup(c.Args[2]); record.Exists() {
					return reply(c, &record)
				}
				c.Reply.WriteNull()
				return nil
			}}
	}
	RegisterGroup("generic", &Command{Name: "object", Arity: -2, Scope: ScopeConnection, Subcommands: []*Command{
		newSubcommand("encoding", 3, "Gives Valkey's name for the nearest encoding: `listpack` means packed.", writeEncoding),
		newSubcommand("refcount", 3, "Always 1.", func(c *Context, _ *keyspace.Record) error {
			c.Reply.WriteInt(1)
			return nil
		}),
		newSubcommand("idletime", 3, "Always 0: access times are not kept.", func(c *Context, _ *keyspace.Record) error {
			c.Reply.WriteInt(0)
			return nil
		}),
		newSubcommand("freq", 3, "Always fails, as in Valkey without an LFU policy.", func(*Context, *keyspace.Record) error {
			return Error("ERR An LFU maxmemory policy is not selected, access frequency not tracked. " +
				"Please note that when switching between policies at runtime LRU and LFU data will take some time to adjust.")
		}),
		NewHelpCommand("object"),
	}})
	usage := &Command{Name: "usage", Arity: -3, Flags: ReadOnly, Keys: secondKey, Handler: runMemoryUsage, Complexity: "O(N) in SAMPLES",
		Note: "Estimates the stored bytes before compression, from a sample of 64 to 4,096 members."}
	RegisterGroup("server", &Command{Name: "memory", Arity: -2, Scope: ScopeConnection, Subcommands: []*Command{usage, NewHelpCommand("memory")}})
}

var largeEncodings = map[keyspace.Type]string{
	keyspace.TypeList: "quicklist", keyspace.TypeSortedSet: "skiplist", keyspace.TypeHash: "hashtable", keyspace.TypeSet: "hashtable",
}

func writeEncoding(c *Context, record *keyspace.Record) error {
	const maxEmbeddedStringBytes = 44
	encoding, isCollection := largeEncodings[record.Type]
	switch _, err := ParseInt(record.Payload); {
	case record.Type == keyspace.TypeStream:
		encoding = "stream"
	case isCollection && record.IsPacked():
		encoding = "listpack"
	case isCollection:
	case err == nil:
		encoding = "int"
	case record.Count <= maxEmbeddedStringBytes:
		encoding = "embstr"
	default:
		encoding = "raw"
	}
	c.Reply.WriteBulkString(encoding)
	return nil
}

func runMemoryUsage(c *Context) error {
	const minSamples, maxSamples = 64, 4096
	sampleCount := int64(minSamples)
	for options := c.Args[3:]; len(options) > 0; options = options[2:] {
		if len(options) < 2 || !IsKeyword(options[0], "samples") {
			return ErrSyntax
		}
		requested, err := ParseInt(options[1])
		if err != nil {
			return err
		}
		if requested < 0 {
			return ErrSyntax
		}
		if sampleCount = min(max(requested, minSamples), maxSamples); requested == 0 {
			sampleCount = maxSamples
		}
	}
	if record := c.Lookup(c.Args[2]); record.Exists() {
		c.Reply.WriteInt(c.EstimateStoredBytes(&record, sampleCount))
	} else {
		c.Reply.WriteNull()
	}
	return nil
}
