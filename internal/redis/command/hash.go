package command

import (
	"errors"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

func init() {
	const (
		inSize    = "O(N) in the size of the hash"
		orderNote = "Fields are in insertion order only while the hash is packed."
	)
	hash := keyspace.TypeHash
	RegisterGroup("hash",
		&Command{Name: "hget", Arity: 3, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: newFieldHandler(hash, (*Context).writeFieldValue), Complexity: "O(1)"},
		&Command{Name: "hmget", Arity: -3, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: runHMGet, Complexity: inFields},
		&Command{Name: "hexists", Arity: 3, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: newFieldHandler(hash, (*Context).writeFieldExistence), Complexity: "O(1)"},
		&Command{Name: "hstrlen", Arity: 3, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: newFieldHandler(hash, (*Context).writeFieldLength), Complexity: "O(1)"},
		&Command{Name: "hlen", Arity: 2, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: runHLen, Complexity: "O(1)"},
		&Command{Name: "hset", Arity: -4, Flags: Write | Fast, Keys: FirstKey, Handler: runHSet, Complexity: inFields},
		&Command{Name: "hmset", Arity: -4, Flags: Write | Fast, Keys: FirstKey, Handler: runHMSet, Complexity: inFields},
		&Command{Name: "hsetnx", Arity: 4, Flags: Write | Fast, Keys: FirstKey, Handler: runHSetNX, Complexity: "O(1)"},
		&Command{Name: "hdel", Arity: -3, Flags: Write | Fast | FreesSpace, Keys: FirstKey, Handler: newRemoveHandler(hash), Complexity: inFields},
		&Command{Name: "hincrby", Arity: 4, Flags: Write | Fast, Keys: FirstKey, Handler: runHIncrBy, Complexity: "O(1)"},
		&Command{Name: "hincrbyfloat", Arity: 4, Flags: Write | Fast, Keys: FirstKey, Handler: runHIncrByFloat, Complexity: "O(1)", Note: extendedFloatNote},
		&Command{Name: "hgetall", Arity: 2, Flags: ReadOnly, Keys: FirstKey, Handler: newListingHandler(hash, asMap), Complexity: inSize, Note: orderNote},
		&Command{Name: "hkeys", Arity: 2, Flags: ReadOnly, Keys: FirstKey, Handler: newListingHandler(hash, asNames), Complexity: inSize, Note: orderNote},
		&Command{Name: "hvals", Arity: 2, Flags: ReadOnly, Keys: FirstKey, Handler: newListingHandler(hash, asValues), Complexity: inSize, Note: orderNote},
		&Command{Name: "hrandfield", Arity: -2, Flags: ReadOnly, Keys: FirstKey, Handler: newRandomHandler(hash), Complexity: "O(N) in the count", Note: samplingNote},
		&Command{Name: "hscan", Arity: -3, Flags: ReadOnly, Keys: FirstKey, Handler: newMemberMapScanHandler(hash), Complexity: "O(N) in COUNT"},
	)
}

func runHMGet(c *Context) error {
	return c.replyPerField(c.Args[2:], func(_ *keyspace.MemberMap, field keyspace.Field) { c.writeFieldValue(field) })
}

func runHLen(c *Context) error {
	hash, err := c.OpenMemberMap(c.Args[1], keyspace.TypeHash)
	if err != nil {
		return err
	}
	count := hash.Count
	if hash.HasExpiredFields() {
		count, err = hash.CountUnexpiredFields(c.GetPartialCommitFunc())
	}
	c.Reply.WriteInt(count)
	return err
}

func runHSet(c *Context) error {
	addedCount, err := c.storeFields("hset")
	c.Reply.WriteInt(addedCount)
	return err
}

func runHMSet(c *Context) error {
	_, err := c.storeFields("hmset")
	c.Reply.WriteOK()
	return err
}

func (c *Context) storeFields(commandName string) (addedCount int64, err error) {
	if len(c.Args)%2 != 0 {
		return 0, NewArityError(commandName)
	}
	hash, err := c.openFieldsForWrite(keyspace.TypeHash, c.Args[2:], 2)
	if err != nil {
		return 0, err
	}
	hash.LoadNames(c.Args[2:], 2)
	oldCount := hash.Count
	for pairs := c.Args[2:]; len(pairs) > 0; pairs = pairs[2:] {
		field := hash.Find(pairs[0])
		hash.Store(&field, pairs[1], 0)
	}
	hash.Commit()
	return hash.Count - oldCount, nil
}

func runHSetNX(c *Context) error {
	hash, err := c.openFieldsForWrite(keyspace.TypeHash, c.Args[2:3], 1)
	if err != nil {
		return err
	}
	field := hash.Find(c.Args[2])
	if c.WriteFlag(!field.Exists); !field.Exists {
		hash.Store(&field, c.Args[3], 0)
		hash.Commit()
	}
	return nil
}

func runHIncrBy(c *Context) error {
	increment, err := ParseInt(c.Args[3])
	if err != nil {
		return err
	}
	hash, err := c.openFieldsForWrite(keyspace.TypeHash, c.Args[2:3], 1)
	if err != nil {
		return err
	}
	field := hash.Find(c.Args[2])
	sum, err := addToInteger(field.Value, field.Exists, increment)
	if err != nil {
		return replaceError(err, ErrNotInteger, "ERR hash value is not an integer")
	}
	hash.Store(&field, c.formatInt(sum), field.ExpireAtMillis)
	hash.Commit()
	c.Reply.WriteInt(sum)
	return nil
}

func runHIncrByFloat(c *Context) error {
	increment, err := parseExtendedFloat(c.Args[3])
	if err != nil {
		return err
	}
	if increment.IsInf() {
		return Error("ERR value is NaN or Infinity")
	}
	hash, err := c.openFieldsForWrite(keyspace.TypeHash, c.Args[2:3], 1)
	if err != nil {
		return err
	}
	field := hash.Find(c.Args[2])
	sum, err := addToExtendedFloat(field.Value, field.Exists, increment)
	if err != nil {
		return replaceError(err, ErrNotFloat, "ERR hash value is not a float")
	}
	hash.Store(&field, sum, field.ExpireAtMillis)
	hash.Commit()
	c.Reply.WriteBulk(sum)
	return nil
}

func replaceError(err error, original, replacement Error) error {
	if errors.Is(err, original) {
		return replacement
	}
	return err
}
