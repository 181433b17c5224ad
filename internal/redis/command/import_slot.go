package command

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// IMPORTSLOT is the server's side of `slotkv import`. Its first key is the slot's marker, a string that
// holds the import's generation and the position of the last applied unit. A unit is one or more
// commands with the same position. It commits with the marker, so any request can be repeated.
func init() {
	markerKey := KeySpec{First: 2, Last: 2, Step: 1}
	batchKeys := markerKey
	batchKeys.AppendExtra = appendImportedKeys
	readKeys, writeKeys := markerKey, markerKey
	readKeys.AppendExtra = func(dst, args [][]byte) [][]byte { return appendFencedKeys(dst, args[importReadIndex:]) }
	writeKeys.AppendExtra = func(dst, args [][]byte) [][]byte { return appendFencedKeys(dst, args[importWriteIndex:]) }
	const flags = NoScript | NoMulti
	RegisterGroup("generic", &Command{Name: "importslot", Arity: -2, Subcommands: []*Command{
		{Name: "open", Arity: 3, Flags: Write | flags, Keys: markerKey, Handler: runImportOpen, Complexity: "O(1)",
			Note: "Only for `slotkv import`: returns the progress of an import of files in a slot, and starts to record it."},
		{Name: "close", Arity: 4, Flags: Write | FreesSpace | flags, Keys: markerKey, Handler: runImportClose, Complexity: "O(1)",
			Note: "Only for `slotkv import`: deletes the record of that progress."},
		{Name: "begin", Arity: 5, Flags: Write | flags, Keys: markerKey, Handler: runImportBegin, Complexity: "O(1)",
			Note: "Only for `slotkv import`: starts to record the progress of a live import in a slot."},
		{Name: "apply", Arity: -8, Flags: Write | flags, Keys: batchKeys, Handler: runImportApply, Complexity: "That of the wrapped commands",
			Note: "Only for `slotkv import`: runs those of a batch of commands that the slot has not applied yet."},
		{Name: "stream", Arity: -4, Flags: Write, Keys: secondKey, Handler: runImportStream, Complexity: "O(log N) per item",
			Note: "Only for `slotkv import`: adds a piece to a stream, with its groups and pending entries."},
		{Name: "keys", Arity: 4, Flags: ReadOnly | Importer | flags, Keys: markerKey, Handler: runImportKeys, Complexity: "O(1)",
			Note: "Only for `slotkv import`: lists a page of a slot's keys with their expiry."},
		{Name: "fence", Arity: 3, Flags: ReadOnly | Admin | Importer | flags, Keys: markerKey, Handler: runImportFence, Complexity: "O(1)",
			Note: "Only for `slotkv import`: returns the ID of the import that has last fenced a slot."},
		{Name: "read", Arity: -5, Flags: ReadOnly | Admin | Importer | flags, Keys: readKeys, Handler: runImportRead, Complexity: "That of the wrapped command",
			Note: "Only for `slotkv import`: runs a read command on a slot that an import has fenced."},
		{Name: "load", Arity: -6, Flags: Write | Admin | Importer | flags, Keys: writeKeys, Handler: runImportLoad, Complexity: "That of the wrapped command",
			Note: "Only for `slotkv import`: runs BEGIN or APPLY if the given import has fenced the slot."},
		{Name: "write", Arity: -6, Flags: Write | Admin | FreesSpace | Importer | flags, Keys: writeKeys, Handler: runImportWrite, Complexity: "That of the wrapped command",
			Note: "Only for `slotkv import`: deletes keys, or sets expiry times or the counters of consumer groups, if the given import has fenced the slot."},
	}})
}

const (
	// A marker is "v1 generation G position P".
	importMarkerPrefix    = "v1 generation "
	importMarkerSeparator = " position "
	importBatchIndex      = 5
	importReadIndex       = 3
	importWriteIndex      = 4
	importPageKeyCount    = 256
	// unusedMarkerTTLMillis removes a marker that a delayed OPEN has created after the end of its import.
	unusedMarkerTTLMillis = 24 * 3600 * 1000
)

type importMarker struct{ generation, position int64 }

// readImportMarker returns the zero value if there is no marker.
func (c *Context) readImportMarker() (marker importMarker, err error) {
	record, err := c.LookupTyped(c.Args[2], keyspace.TypeString)
	if err != nil || !record.Exists() {
		return marker, err
	}
	numbers, hasPrefix := bytes.CutPrefix(record.Payload, []byte(importMarkerPrefix))
	generation, position, _ := bytes.Cut(numbers, []byte(importMarkerSeparator))
	if marker.generation, marker.position, err = ParseIntPair(generation, position); err != nil || !hasPrefix {
		return marker, Errorf("ERR key '%.128s' is not an import marker of this version", c.Args[2])
	}
	return marker, nil
}

func (c *Context) saveImportMarker(marker importMarker, expireAtMillis int64) {
	record := c.Lookup(c.Args[2])
	c.storeString(&record, fmt.Appendf(nil, importMarkerPrefix+"%d"+importMarkerSeparator+"%d", marker.generation, marker.position), expireAtMillis)
}

// runImportOpen handles OPEN marker, and replies with the marker's generation and position. A new marker has a random
// generation, so no request that was sent for an earlier marker of the same name applies to it.
func runImportOpen(c *Context) error {
	marker, err := c.readImportMarker()
	if err != nil {
		return err
	} else if marker.generation == 0 {
		marker.generation = 1 + rand.Int64N(math.MaxInt64)
		c.saveImportMarker(marker, c.NowMillis+unusedMarkerTTLMillis)
	}
	c.Reply.WriteArrayHeader(2)
	c.Reply.WriteInt(marker.generation)
	c.Reply.WriteInt(marker.position)
	return nil
}

// runImportClose handles CLOSE marker generation, which deletes the marker if it has that generation.
func runImportClose(c *Context) error {
	generation, err := ParseInt(c.Args[3])
	if err != nil {
		return err
	} else if marker, err := c.readImportMarker(); err != nil {
		return err
	} else if marker.generation == generation {
		record := c.Lookup(c.Args[2])
		c.Delete(&record)
	}
	c.Reply.WriteOK()
	return nil
}

// runImportBegin handles BEGIN marker generation SHARED|FENCED within LOAD. It resets a marker of another generation.
// FENCED first deletes the slot's keys in that case and replies 0, and the caller repeats the command until the reply is 1.
func runImportBegin(c *Context) error {
	generation, err := ParseInt(c.Args[3])
	isExclusive := IsKeyword(c.Args[4], "fenced")
	if err != nil || generation < 1 || !isExclusive && !IsKeyword(c.Args[4], "shared") {
		return ErrSyntax
	}
	marker, err := c.readImportMarker()
	switch {
	case err != nil:
		return err
	case !c.IsImporting():
		return Errorf("ERR slot %d is not fenced by an import; use the 'slotkv import' of this node's release", c.Txn.GetSlot())
	case marker.generation == generation:
	case isExclusive && c.CountKeys() > 0:
		// No key may be written after a flush in its transaction.
		c.FlushImportedKeys()
		c.Reply.WriteInt(0)
		return nil
	default:
		c.saveImportMarker(importMarker{generation: generation}, 0)
	}
	c.Reply.WriteInt(1)
	return nil
}

// visitImportedCommands parses a sequence of "position argument-count command [argument ...]".
func visitImportedCommands(batch [][]byte, visit func(position int64, command *Command, args [][]byte, isOnly bool) error) error {
	for rest := batch; len(rest) > 0; {
		if len(rest) < 3 {
			return ErrSyntax
		}
		position, positionErr := ParseInt(rest[0])
		count, countErr := ParseInt(rest[1])
		if positionErr != nil || countErr != nil || count < 1 || count > int64(len(rest)-2) {
			return ErrSyntax
		}
		args := rest[2 : 2+count]
		command, err := LookupImportable(args)
		if err == nil {
			err = visit(position, command, args, len(args)+2 == len(batch))
		}
		if err != nil {
			return err
		}
		rest = rest[2+count:]
	}
	return nil
}

// LookupImportable is Lookup for a command that IMPORTSLOT APPLY accepts.
func LookupImportable(args [][]byte) (*Command, error) {
	command, err := Lookup(args)
	if err == nil && (command.Scope != ScopeSlot || command.Handler == nil || !command.Has(Write) || command.Has(NoScript|Blocking) || command.Group == "scripting") {
		return nil, Errorf("ERR command '%s' cannot be imported", command.FullName)
	}
	return command, err
}

func appendImportedKeys(dst, args [][]byte) [][]byte {
	// The handler reports a malformed batch.
	_ = visitImportedCommands(args[importBatchIndex:], func(_ int64, command *Command, args [][]byte, _ bool) error {
		dst = command.AppendKeys(dst, args)
		return nil
	})
	return dst
}

// runImportApply handles APPLY marker generation previous-position batch.
func runImportApply(c *Context) error {
	c.RequireKeys(appendImportedKeys(nil, c.Args))
	generation, generationErr := ParseInt(c.Args[3])
	previousPosition, positionErr := ParseInt(c.Args[4])
	marker, err := c.readImportMarker()
	switch err = errors.Join(err, generationErr, positionErr); {
	case err != nil:
		return err
	case marker.generation != generation || generation < 1:
		return Errorf("ERR the slot has import generation %d, expected %d: it was flushed, or another import has started", marker.generation, generation)
	case marker.position < previousPosition:
		return outcome.NewRefusal(outcome.OutOfSequence).WithDetailf("the slot has applied position %d, expected %d", marker.position, previousPosition)
	}
	defer func(wasNested, allowedLongKeys bool) { c.IsNested, c.AllowsLongKeys = wasNested, allowedLongKeys }(c.IsNested, c.AllowsLongKeys)
	c.AllowsLongKeys = true
	appliedPosition, reply := marker.position, resp.Writer{Protocol: resp.Protocol2}
	err = visitImportedCommands(c.Args[importBatchIndex:], func(position int64, command *Command, args [][]byte, isOnly bool) error {
		if position <= appliedPosition {
			return nil
		}
		// A command alone may commit parts, and so has no limit on its effects.
		marker.position, c.IsNested = max(marker.position, position), c.IsNested || !isOnly
		reply.Reset()
		return c.runCaptured(command, args, &reply)
	})
	if err != nil {
		return err
	}
	if marker.position != appliedPosition {
		c.saveImportMarker(marker, 0)
	}
	c.Reply.WriteOK()
	return nil
}

func appendFencedKeys(dst, wrappedArgs [][]byte) [][]byte {
	command, err := Lookup(wrappedArgs)
	if err != nil || command.Has(Importer) { // The handler reports it.
		return dst
	}
	return command.AppendKeys(dst, wrappedArgs)
}

// runImportFence handles FENCE key. The reply has the results of GetLastFence.
func runImportFence(c *Context) error {
	importID, isReleased := c.GetLastFence()
	c.Reply.WriteArrayHeader(2)
	c.Reply.WriteInt(int64(importID))
	c.Reply.WriteBool(isReleased)
	return nil
}

// runImportRead handles READ key command [argument ...].
func runImportRead(c *Context) error {
	return c.runWrapped(c.Args[importReadIndex:], func(command *Command) bool {
		return command.Scope == ScopeSlot && command.Handler != nil && command.Has(ReadOnly) && !command.Has(NoScript|Blocking) && command.Group != "scripting"
	})
}

// runImportLoad handles LOAD key import-id IMPORTSLOT BEGIN|APPLY argument...
func runImportLoad(c *Context) error {
	return c.runUnderImportFence("importslot|begin", "importslot|apply")
}

// runImportWrite handles WRITE key import-id command [argument ...]. It accepts only idempotent commands, because it has no position.
func runImportWrite(c *Context) error {
	return c.runUnderImportFence("del", "pexpireat", "hpexpireat", "xgroup|setid", "xgroup|createconsumer", "xclaim")
}

func (c *Context) runUnderImportFence(allowedNames ...string) error {
	importID, err := ParseInt(c.Args[3])
	if err != nil {
		return err
	} else if err := c.RequireImportFence(keyspace.ImportID(importID)); err != nil {
		return err
	}
	return c.runWrapped(c.Args[importWriteIndex:], func(command *Command) bool { return slices.Contains(allowedNames, command.FullName) })
}

func (c *Context) runWrapped(args [][]byte, isAllowed func(*Command) bool) error {
	command, err := Lookup(args)
	if err != nil {
		return err
	} else if !isAllowed(command) {
		return Errorf("ERR IMPORTSLOT %s cannot run command '%s'", bytes.ToUpper(c.Args[1]), command.FullName)
	}
	return c.runAsIdentified(func() error { return c.Run(command, args) })
}

// runImportKeys handles KEYS marker cursor. The reply is the next cursor, and then for each key but the
// marker its name, its expiry and whether it may have expiring fields.
func runImportKeys(c *Context) error {
	cursor, err := ParseInt(c.Args[3])
	if err != nil || cursor < 0 || cursor >= keyspace.PositionLimit {
		return Error("ERR invalid cursor")
	}
	var keys [][]byte
	nextCursor, _ := c.ScanKeys(uint64(cursor), keyspace.PositionLimit, importPageKeyCount, func(key []byte, _ keyspace.Type) {
		if !bytes.Equal(key, c.Args[2]) {
			keys = append(keys, bytes.Clone(key))
		}
	})
	c.Reply.WriteArrayHeader(1 + 3*len(keys))
	c.Reply.WriteInt(int64(nextCursor))
	for _, key := range keys {
		record := c.Lookup(key)
		c.Reply.WriteBulk(key)
		c.Reply.WriteInt(record.ExpireAtMillis)
		c.Reply.WriteBool(c.mayHaveExpiringFields(&record))
	}
	return nil
}
