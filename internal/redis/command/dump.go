package command

import (
	"errors"
	"math"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/rdb"
)

func init() {
	const inSize = "O(N) in the size of the value"
	RegisterGroup("generic",
		&Command{Name: "dump", Arity: 2, Flags: ReadOnly, Keys: FirstKey, Handler: runDump, Complexity: inSize,
			Note: "Valkey and Redis can restore the payload, but its bytes differ from theirs. Limited to 32 MB."},
		&Command{Name: "restore", Arity: -4, Flags: Write, Keys: FirstKey, Handler: runRestore, Complexity: inSize,
			Note: "Accepts payloads of Valkey and of Redis 7 to 8.8, except Redis hashes with field expiry. Ignores IDLETIME and FREQ."},
	)
}

const errDumpTooLarge = Error("ERR DUMP payload exceeds 32 MB")

func runDump(c *Context) error {
	record := c.Lookup(c.Args[1])
	var encoder *rdb.Encoder
	add := func(element rdb.Element) (more bool) {
		encoder.Add(element)
		return encoder.Len() <= MaxArgumentBytes
	}
	addMember := func(member []byte) bool { return add(rdb.Element{Member: member}) }
	if record.Count > MaxArgumentBytes {
		return errDumpTooLarge
	}
	switch record.Type {
	case keyspace.TypeString:
		encoder = rdb.NewEncoder(rdb.String, 1)
		addMember(c.ReadStringRange(&record, 0, record.Count))
	case keyspace.TypeList:
		encoder = rdb.NewEncoder(rdb.List, record.Count)
		c.visitElements(&record, addMember)
	case keyspace.TypeSet:
		encoder = rdb.NewEncoder(rdb.Set, record.Count)
		c.visitElements(&record, addMember)
	case keyspace.TypeSortedSet:
		encoder = rdb.NewEncoder(rdb.SortedSet, record.Count)
		set := c.NewSortedSet(record)
		defer set.Close()
		set.Scan(ranktree.Span{End: set.Count}, false, func(entry ranktree.Entry) bool {
			return add(rdb.Element{Member: entry.Member, Score: entry.Score})
		})
	case keyspace.TypeHash:
		hash, err := c.openMemberMap(keyspace.TypeHash)
		if err != nil {
			return err
		}
		if hash.MayHaveExpiringFields() {
			encoder = rdb.NewEncoder(rdb.ExpiringHash, hash.Count)
		} else if hash.Exists() {
			encoder = rdb.NewEncoder(rdb.Hash, hash.Count)
		}
		for fields := hash.NewReader(); fields.Next(c.Txn); {
			if !add(rdb.Element{Member: fields.Name(), Value: fields.Value(), ExpireAtMillis: fields.ExpireAtMillis()}) {
				break
			}
		}
	case keyspace.TypeOnceToken:
		return ErrWrongType
	}
	switch {
	case encoder == nil:
		c.Reply.WriteNull()
	case encoder.Len() > MaxArgumentBytes:
		return errDumpTooLarge
	default:
		c.Reply.WriteBulk(encoder.Finish())
	}
	return nil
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
		expireAtMillis, err = unit.parseExpiry(c.Args[2], 1, c.NowMillis, "restore")
	}
	if err != nil {
		return err
	}
	decoder, err := rdb.NewDecoder(c.Args[3], MaxEffectBytes)
	if err == nil {
		err = c.restoreValue(record, decoder)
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
	c.setExpiry(&record, expireAtMillis)
	c.Reply.WriteOK()
	return nil
}

// rebuiltCollection is a keyspace.List, MemberMap or SortedSet.
type rebuiltCollection interface {
	StartRebuild(keyspace.PartialCommitFunc)
	CommitPartIfNeeded() error
	Commit()
}

func (c *Context) restoreValue(record keyspace.Record, decoder *rdb.Decoder) error {
	var collection rebuiltCollection
	var add func(rdb.Element) (isNew bool)
	switch decoder.Kind {
	case rdb.String:
		return decoder.VisitElements(func(element rdb.Element) error {
			c.storeString(&record, element.Member, 0)
			return nil
		})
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
