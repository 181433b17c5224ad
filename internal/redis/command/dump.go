package command

import (
	"bytes"
	"errors"
	"math"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

func init() {
	const inSize = "O(N) in the size of the value"
	RegisterGroup("generic",
		&Command{Name: "dump", Arity: 2, Flags: ReadOnly, Keys: FirstKey, Handler: runDump, Complexity: inSize,
			Note: "Valkey and Redis can restore the payload, but its bytes differ from theirs. Limited to 32 MB. They restore a ONCE token as a string."},
		&Command{Name: "restore", Arity: -4, Flags: Write, Keys: FirstKey, Handler: runRestore, Complexity: inSize,
			Note: "Accepts payloads of Valkey and of Redis 7 or later whose encoding it knows. Ignores IDLETIME and FREQ."},
		&Command{Name: "restore-asking", Arity: -4, Flags: Write, Keys: FirstKey, Handler: runRestore, Complexity: inSize,
			Note: "Same as RESTORE. A Valkey or Redis cluster node sends it for MIGRATE."},
	)
}

const errDumpTooLarge = Error("ERR DUMP payload exceeds 32 MB")

func runDump(c *Context) error {
	record := c.Lookup(c.Args[1])
	if record.Type == keyspace.TypeHash {
		// This deletes the expired fields.
		if _, err := c.openMemberMap(keyspace.TypeHash); err != nil {
			return err
		}
		record = c.Lookup(c.Args[1])
	}
	if !record.Exists() {
		c.Reply.WriteNull()
		return nil
	} else if record.Count > MaxArgumentBytes {
		return errDumpTooLarge
	}
	var encoder *rdb.Encoder
	if record.Type == keyspace.TypeStream {
		encoder = rdb.NewStreamEncoder() // DescribeValue would read all of a stream that is too large.
	} else {
		encoder = rdb.NewEncoder(c.DescribeValue(&record))
	}
	c.VisitDumpedValue(&record, func(element rdb.Element) (more bool) {
		// The payload exists twice while it grows.
		c.Txn.ChargeScratch(2 * (element.CountBytes() + sliceHeaderBytes))
		encoder.Add(element)
		return encoder.Len() <= MaxArgumentBytes
	})
	if encoder.Len() > MaxArgumentBytes {
		return errDumpTooLarge
	}
	c.Reply.WriteBulk(encoder.Finish())
	return nil
}

var rdbKindsByType = map[keyspace.Type]rdb.Kind{
	keyspace.TypeString: rdb.String, keyspace.TypeList: rdb.List, keyspace.TypeSet: rdb.Set, keyspace.TypeSortedSet: rdb.SortedSet, keyspace.TypeHash: rdb.Hash,
}

// DescribeValue returns the arguments of rdb.NewEncoder for a record that exists.
func (c *Context) DescribeValue(record *keyspace.Record) (kind rdb.Kind, elementCount int64) {
	switch {
	case record.Type == keyspace.TypeOnceToken:
		return rdb.OnceToken, int64(len(record.Payload))
	case record.Type == keyspace.TypeStream:
		return rdb.Stream, c.countStreamNodes(record)
	case c.mayHaveExpiringFields(record) && c.hasExpiringField(record):
		return rdb.ExpiringHash, record.Count
	}
	return rdbKindsByType[record.Type], record.Count
}

func (c *Context) hasExpiringField(record *keyspace.Record) (isFound bool) {
	c.VisitValue(record, func(element rdb.Element) bool {
		isFound = element.ExpireAtMillis != 0
		return !isFound
	})
	return isFound
}

func (c *Context) mayHaveExpiringFields(record *keyspace.Record) bool {
	if record.Type != keyspace.TypeHash {
		return false
	}
	hash := c.NewMemberMap(*record, keyspace.TypeHash)
	return hash.MayHaveExpiringFields()
}

// VisitDumpedValue is VisitValue for an RDB encoding, in which the payload of a ONCE token also says whether it has a deadline.
func (c *Context) VisitDumpedValue(record *keyspace.Record, visit func(rdb.Element) (more bool)) {
	if !record.HasDeadline() {
		c.VisitValue(record, visit)
		return
	}
	c.Txn.ChargeScratch(len(record.Payload))
	payload := bytes.Clone(record.Payload)
	payload[fingerprintLength] |= dumpedDeadlineFlag
	visit(rdb.Element{Member: payload})
}

// VisitValue visits the elements of a record, or the pieces of a string. Each is valid only during the call.
func (c *Context) VisitValue(record *keyspace.Record, visit func(rdb.Element) (more bool)) {
	switch record.Type {
	case keyspace.TypeOnceToken:
		visit(rdb.Element{Member: record.Payload})
	case keyspace.TypeString:
		const pieceBytes = 64 * keyspace.ChunkBytes
		for offset, more := int64(0), true; more && offset < record.Count; offset += pieceBytes {
			more = visit(rdb.Element{Member: c.ReadStringRange(record, offset, min(pieceBytes, record.Count-offset))})
		}
	case keyspace.TypeList, keyspace.TypeSet, keyspace.TypeSortedSet:
		c.VisitMembers(record, func(entry ranktree.Entry) bool { return visit(rdb.Element{Member: entry.Member, Score: entry.Score}) })
	case keyspace.TypeStream:
		s := c.NewStream(*record)
		defer s.Close()
		s.VisitItems(func(item *stream.Item) bool { return visit(rdb.Element{Item: item}) })
	case keyspace.TypeHash:
		hash := c.NewMemberMap(*record, keyspace.TypeHash)
		for fields, more := hash.NewReader(), true; more && fields.Next(c.Txn); {
			more = visit(rdb.Element{Member: fields.Name(), Value: fields.Value(), ExpireAtMillis: fields.ExpireAtMillis()})
		}
	}
}

func parseRestoreOptions(args [][]byte) (replaces bool, unit timeUnit, err error) {
	var hasIdleTime, hasFrequency bool
	for unit = relativeMillis; len(args) > 0; args = args[1:] {
		var value int64
		switch hasValue := len(args) > 1; {
		case IsKeyword(args[0], "replace"):
			replaces = true
		case IsKeyword(args[0], "absttl"):
			unit = absoluteMillis
		case IsKeyword(args[0], "idletime") && hasValue && !hasFrequency:
			args, hasIdleTime = args[1:], true
			if value, err = ParseInt(args[0]); value < 0 {
				err = Error("ERR Invalid IDLETIME value, must be >= 0")
			}
		case IsKeyword(args[0], "freq") && hasValue && !hasIdleTime:
			args, hasFrequency = args[1:], true
			if value, err = ParseInt(args[0]); value < 0 || value > math.MaxUint8 {
				err = Error("ERR Invalid FREQ value, must be >= 0 and <= 255")
			}
		default:
			err = ErrSyntax
		}
		if err != nil {
			break
		}
	}
	return replaces, unit, err
}

func runRestore(c *Context) error {
	replaces, unit, err := parseRestoreOptions(c.Args[4:])
	if err != nil {
		return err
	}
	record := c.Lookup(c.Args[1])
	if record.Exists() && !replaces {
		return Error("BUSYKEY Target key name already exists.")
	}
	expireAtMillis, err := ParseInt(c.Args[2])
	if expireAtMillis < 0 {
		return Error("ERR Invalid TTL value, must be >= 0")
	}
	if expireAtMillis > 0 {
		expireAtMillis, err = unit.parseExpiry(c, c.Args[2], 1, "restore")
	}
	if err != nil {
		return err
	}
	decoder, err := rdb.NewDecoder(c.Args[3], MaxEffectBytes)
	if err == nil {
		decoder.SetAccountant(c.Txn)
		err = c.restoreValue(record, decoder, expireAtMillis != 0)
	}
	switch {
	case errors.Is(err, rdb.ErrChecksum):
		return Error("ERR DUMP payload version or checksum are wrong")
	case errors.Is(err, rdb.ErrUnsupportedType):
		return Errorf("ERR DUMP %v", err)
	case errors.Is(err, rdb.ErrMalformed):
		return Error("ERR Bad data format")
	case err != nil:
		return err
	}
	if record = c.Lookup(c.Args[1]); !record.Exists() {
		return Error("ERR Bad data format")
	}
	c.setExpiry(&record, c.restartTTL(unit, expireAtMillis))
	c.Reply.WriteOK()
	return nil
}

// rebuiltCollection is a keyspace.List, MemberMap, SortedSet or Stream.
type rebuiltCollection interface {
	StartRebuild(keyspace.PartialCommitFunc)
	CommitPartIfNeeded() error
	Commit()
}

func (c *Context) restoreValue(record keyspace.Record, decoder *rdb.Decoder, hasExpiry bool) error {
	var collection rebuiltCollection
	var add func(rdb.Element) (isNew bool)
	switch decoder.Kind {
	case rdb.String:
		return decoder.VisitElements(func(element rdb.Element) error {
			return c.storeOnlyString(&record, element.Member, 0)
		})
	case rdb.OnceToken:
		return decoder.VisitElements(func(element rdb.Element) error {
			if !isValidToken(element.Member) {
				return rdb.ErrMalformed
			}
			record.Reset(keyspace.TypeOnceToken)
			c.Txn.ChargeScratch(len(element.Member))
			record.Payload = bytes.Clone(element.Member)
			// A token with a deadline and no expiry would accept none.
			if hasExpiry && record.Payload[fingerprintLength]&dumpedDeadlineFlag != 0 {
				record.MarkDeadline()
			}
			record.Payload[fingerprintLength] &^= dumpedDeadlineFlag
			c.Save(&record)
			return nil
		})
	case rdb.Stream:
		s := c.NewStream(record)
		defer s.Close()
		collection, add = s, func(element rdb.Element) bool { return s.RestoreItem(element.Item) }
	case rdb.List:
		list := c.NewList(record)
		collection, add = &list, func(element rdb.Element) bool {
			list.Push(element.Member, tailEnd)
			return true
		}
	case rdb.SortedSet:
		set := c.NewSortedSet(record)
		defer set.Close()
		collection, add = &set, func(element rdb.Element) bool {
			_, exists := set.FindScore(element.Member)
			if !exists {
				set.Insert(ranktree.Entry{Score: element.Score, Member: element.Member})
			}
			return !exists
		}
	default:
		memberMap := c.NewMemberMap(record, keyspace.TypeHash)
		if decoder.Kind == rdb.Set {
			memberMap = c.NewMemberMap(record, keyspace.TypeSet)
		}
		collection, add = &memberMap, func(element rdb.Element) bool {
			field := memberMap.Find(element.Member)
			memberMap.Store(&field, element.Value, element.ExpireAtMillis)
			return !field.Exists
		}
	}
	collection.StartRebuild(c.GetPartialCommitFunc())
	err := decoder.VisitElements(func(element rdb.Element) error {
		if !add(element) {
			return rdb.ErrMalformed
		}
		return collection.CommitPartIfNeeded()
	})
	if err == nil {
		collection.Commit()
	}
	return err
}
