package command

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

func init() {
	newSubcommand := func(name string, arity int, flags Flags, complexity string, handler func(*Context) error) *Command {
		return &Command{Name: name, Arity: arity, Flags: Write | flags, Keys: secondKey, Handler: handler, Complexity: complexity}
	}
	create := newSubcommand("create", -5, 0, "O(log N)", runXGroupCreate)
	create.Note = "The name of a group or consumer is limited to 4 KB."
	deleteConsumer := newSubcommand("delconsumer", 5, FreesSpace, "O(log N) per pending entry of the consumer", runXGroupDelConsumer)
	deleteConsumer.Note = "It fails if rewriting the group's pending list takes more than 64 MB. Claim or acknowledge some entries first."
	RegisterGroup(streamGroup, &Command{Name: "xgroup", Arity: -2, Scope: ScopeConnection, Subcommands: []*Command{
		create,
		newSubcommand("setid", -5, 0, "O(log N)", runXGroupSetID),
		newSubcommand("destroy", 4, FreesSpace, "O(log N); the space of a long pending list is reclaimed in the background", runXGroupDestroy),
		newSubcommand("createconsumer", 5, 0, "O(log N)", runXGroupCreateConsumer),
		deleteConsumer,
		NewHelpCommand("xgroup"),
	}})
}

const errGroupRequiresKey = Error("ERR The XGROUP subcommand requires the key to exist. " +
	"Note that for CREATE you may want to use the MKSTREAM option to create an empty stream automatically.")

// runOnStream runs run on the stream at key, which may not exist, and commits its changes.
func (c *Context) runOnStream(key []byte, run func(*keyspace.Stream) error) error {
	s, err := c.OpenStream(key)
	if err != nil {
		return err
	}
	defer s.Close()
	if err = run(s); err == nil {
		s.Commit()
	}
	return err
}

// runOnGroup is runOnStream for a group that must exist. errorSuffix ends the error if it does not.
func (c *Context) runOnGroup(key, name []byte, errorSuffix string, run func(*keyspace.Stream, *keyspace.StreamGroup) error) error {
	return c.runOnStream(key, func(s *keyspace.Stream) error {
		if group := s.FindGroup(name); group != nil {
			return run(s, group)
		}
		return Errorf("NOGROUP No such key '%.4096s' or consumer group '%.4096s'%s", key, name, errorSuffix)
	})
}

// runSubcommandOnGroup is runOnGroup for "XGROUP|XINFO subcommand key group".
func (c *Context) runSubcommandOnGroup(missingKey error, run func(*keyspace.Stream, *keyspace.StreamGroup) error) error {
	return c.runOnStream(c.Args[2], func(s *keyspace.Stream) error {
		if !s.Exists() {
			return missingKey
		} else if group := s.FindGroup(c.Args[3]); group != nil {
			return run(s, group)
		}
		return Errorf("NOGROUP No such consumer group '%.4096s' for key name '%.4096s'", c.Args[3], c.Args[2])
	})
}

func (c *Context) newSubcommandSyntaxError() error {
	return Errorf("ERR unknown subcommand or wrong number of arguments for '%s'. Try %s HELP.", c.Args[1], bytes.ToUpper(c.Args[0]))
}

func checkStreamName(subject string, name []byte) error {
	if len(name) > stream.MaxNameBytes {
		return Errorf("ERR %s name of %d bytes exceeds the limit of %d", subject, len(name), stream.MaxNameBytes)
	}
	return nil
}

// findNamedConsumer returns a consumer that exists or may be created.
func findNamedConsumer(group *keyspace.StreamGroup, name []byte) (keyspace.StreamConsumer, error) {
	return group.FindConsumer(name), checkStreamName("consumer", name)
}

func (c *Context) saveSeenConsumer(group *keyspace.StreamGroup, consumer *keyspace.StreamConsumer) {
	consumer.SeenMillis = c.NowMillis
	group.SaveConsumer(consumer)
}

// parseGroupOptions parses the options of XGROUP CREATE and SETID.
func (c *Context) parseGroupOptions(isCreate bool) (readCount int64, createsStream bool, err error) {
	readCount = stream.Unknown
	for options := c.Args[5:]; len(options) > 0 && err == nil; options = options[1:] {
		switch {
		case isCreate && IsKeyword(options[0], "mkstream"):
			createsStream = true
		case IsKeyword(options[0], "entriesread") && len(options) > 1:
			options = options[1:]
			if readCount, err = ParseInt(options[0]); readCount < stream.Unknown {
				err = Error("ERR value for ENTRIESREAD must be positive or -1")
			}
		default:
			err = c.newSubcommandSyntaxError()
		}
	}
	return readCount, createsStream, err
}

func runXGroupCreate(c *Context) error {
	readCount, createsStream, err := c.parseGroupOptions(true)
	if err := cmp.Or(err, checkStreamName("group", c.Args[3])); err != nil {
		return err
	}
	return c.runOnStream(c.Args[2], func(s *keyspace.Stream) (err error) {
		position := stream.Position{LastID: s.LastID, ReadCount: readCount}
		if string(c.Args[4]) != "$" {
			position.LastID, err = parseStreamID(c.Args[4])
		}
		switch {
		case !s.Exists() && !createsStream:
			return errGroupRequiresKey
		case len(c.Args) > 8:
			return c.newSubcommandSyntaxError()
		case err != nil:
			return err
		case s.FindGroup(c.Args[3]) != nil:
			return Error("BUSYGROUP Consumer Group name already exists")
		}
		s.CreateGroup(c.Args[3], position)
		c.Reply.WriteOK()
		return nil
	})
}

func runXGroupSetID(c *Context) error {
	readCount, _, err := c.parseGroupOptions(false)
	if err != nil {
		return err
	}
	return c.runSubcommandOnGroup(errGroupRequiresKey, func(s *keyspace.Stream, group *keyspace.StreamGroup) (err error) {
		if len(c.Args) > 7 {
			return c.newSubcommandSyntaxError()
		}
		if group.Position = (stream.Position{LastID: s.LastID, ReadCount: readCount}); string(c.Args[4]) != "$" {
			group.LastID, err = parseStreamLimit(c.Args[4], 0)
		}
		group.Save()
		c.Reply.WriteOK()
		return err
	})
}

func runXGroupDestroy(c *Context) error {
	return c.runOnStream(c.Args[2], func(s *keyspace.Stream) error {
		if !s.Exists() {
			return errGroupRequiresKey
		}
		group := s.FindGroup(c.Args[3])
		if c.WriteFlag(group != nil); group != nil {
			group.Destroy()
		}
		return nil
	})
}

func runXGroupCreateConsumer(c *Context) error {
	return c.runSubcommandOnGroup(errGroupRequiresKey, func(_ *keyspace.Stream, group *keyspace.StreamGroup) error {
		consumer, err := findNamedConsumer(group, c.Args[4])
		if c.WriteFlag(!consumer.Exists()); err == nil && !consumer.Exists() {
			c.saveSeenConsumer(group, &consumer)
		}
		return err
	})
}

func runXGroupDelConsumer(c *Context) error {
	return c.runSubcommandOnGroup(errGroupRequiresKey, func(_ *keyspace.Stream, group *keyspace.StreamGroup) error {
		c.Reply.WriteInt(group.SelectPendingOf(c.Args[4]).CountEntries())
		if consumer := group.FindConsumer(c.Args[4]); consumer.Exists() {
			return group.DeleteConsumer(&consumer)
		}
		return nil
	})
}

// HasChangedOnlyStreamMetadata reports whether command, which has succeeded in c, is one that Valkey's WATCH ignores.
func HasChangedOnlyStreamMetadata(c *Context, command *Command) bool {
	// A missing key may have been expired or created.
	return command.ChangesStreamMetadata() && c.Lookups.Missed == 0
}

// ChangesStreamMetadata reports whether the command writes to a stream without changing its entries.
func (c *Command) ChangesStreamMetadata() bool {
	switch name, _, _ := strings.Cut(c.FullName, "|"); name {
	case "xack", "xautoclaim", "xclaim", "xgroup", "xreadgroup", "xsetid":
		return true
	}
	return false
}
