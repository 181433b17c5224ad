package command

import (
	"bytes"
	"math"
	"strconv"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/storage"
)

func init() {
	keyValuePairs := KeySpec{First: 1, Last: -1, Step: 2}
	const inLength, inKeys = "O(N) in the length of the value", "O(N) in the number of keys"
	RegisterGroup("string",
		&Command{Name: "get", Arity: 2, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: runGet, Complexity: "O(1)"},
		&Command{Name: "getdel", Arity: 2, Flags: Write | Fast | FreesSpace, Keys: FirstKey, Handler: runGetDel, Complexity: "O(1)"},
		&Command{Name: "getex", Arity: -2, Flags: Write | Fast, Keys: FirstKey, Handler: runGetEx, Complexity: "O(1)"},
		&Command{Name: "getset", Arity: 3, Flags: Write | Fast, Keys: FirstKey, Handler: runGetSet, Complexity: "O(1)"},
		&Command{Name: "mget", Arity: -2, Flags: ReadOnly | Fast, Keys: AllKeys, Handler: runMGet, Complexity: inKeys},
		&Command{Name: "set", Arity: -3, Flags: Write | Replaces, Keys: FirstKey, Handler: runSet, Complexity: "O(1)"},
		&Command{Name: "setnx", Arity: 3, Flags: Write | Fast, Keys: FirstKey, Handler: runSetNX, Complexity: "O(1)"},
		&Command{Name: "setex", Arity: 4, Flags: Write | Replaces, Keys: FirstKey, Handler: newSetExHandler(relativeSeconds, "setex"), Complexity: "O(1)"},
		&Command{Name: "psetex", Arity: 4, Flags: Write | Replaces, Keys: FirstKey, Handler: newSetExHandler(relativeMillis, "psetex"), Complexity: "O(1)"},
		&Command{Name: "mset", Arity: -3, Flags: Write | Replaces, Keys: keyValuePairs, Handler: runMSet, Complexity: inKeys},
		&Command{Name: "msetnx", Arity: -3, Flags: Write, Keys: keyValuePairs, Handler: runMSetNX, Complexity: inKeys},
		&Command{Name: "msetex", Arity: -4, Flags: Write, Keys: KeySpec{AppendExtra: appendMSetExKeys}, Handler: runMSetEx, Complexity: inKeys},
		&Command{Name: "delifeq", Arity: 3, Flags: Write | Fast | FreesSpace, Keys: FirstKey, Handler: runDelIfEq, Complexity: inLength},
		&Command{Name: "strlen", Arity: 2, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: newLengthHandler(keyspace.TypeString), Complexity: "O(1)"},
		&Command{Name: "append", Arity: 3, Flags: Write | Fast, Keys: FirstKey, Handler: runAppend, Complexity: "O(1)"},
		&Command{Name: "setrange", Arity: 4, Flags: Write, Keys: FirstKey, Handler: runSetRange, Complexity: "O(1)", Note: "Padding takes no space."},
		&Command{Name: "getrange", Arity: 4, Flags: ReadOnly, Keys: FirstKey, Handler: runGetRange, Complexity: "O(N) in the length of the range"},
		&Command{Name: "substr", Arity: 4, Flags: ReadOnly, Keys: FirstKey, Handler: runGetRange, Complexity: "O(N) in the length of the range"},
		&Command{Name: "incr", Arity: 2, Flags: Write | Fast, Keys: FirstKey, Handler: runIncr, Complexity: "O(1)"},
		&Command{Name: "decr", Arity: 2, Flags: Write | Fast, Keys: FirstKey, Handler: runDecr, Complexity: "O(1)"},
		&Command{Name: "incrby", Arity: 3, Flags: Write | Fast, Keys: FirstKey, Handler: runIncrBy, Complexity: "O(1)"},
		&Command{Name: "decrby", Arity: 3, Flags: Write | Fast, Keys: FirstKey, Handler: runDecrBy, Complexity: "O(1)"},
		&Command{Name: "incrbyfloat", Arity: 3, Flags: Write | Fast, Keys: FirstKey, Handler: runIncrByFloat, Complexity: "O(1)", Note: extendedFloatNote},
	)
}

const errStringTooLong = Error("ERR string exceeds maximum allowed size (proto-max-bulk-len)")

// newLengthHandler serves STRLEN, LLEN, SCARD and ZCARD.
func newLengthHandler(valueType keyspace.Type) func(*Context) error {
	return func(c *Context) error {
		record, err := c.LookupTyped(c.Args[1], valueType)
		if err != nil {
			return err
		}
		c.Reply.WriteInt(record.Count)
		return nil
	}
}

// writeString replies with a string, or with null if the record is not one.
func (c *Context) writeString(record *keyspace.Record) error {
	if record.Type != keyspace.TypeString {
		c.Reply.WriteNull()
		return nil
	}
	return c.writeStringRange(record, 0, record.Count)
}

func (c *Context) writeStringRange(record *keyspace.Record, offset, count int64) error {
	if record.IsPacked() {
		c.Reply.WriteBulk(record.Payload[offset : offset+count])
		return nil
	}
	// One allocation of the final size takes less memory than growing does.
	const framingBytes = 64
	bufferedBytes := count
	if c.canStream() || count > maxBufferedReplyBytes {
		bufferedBytes = min(count, replyPartBytes)
	}
	if !c.Reply.Reserve(int(bufferedBytes) + framingBytes) {
		return membudget.ErrExhausted
	}
	c.Reply.WriteRaw(append(strconv.AppendInt(append(c.numberBuffer[:0], '$'), count, 10), '\r', '\n'))
	parts := keyspace.NewStringReader(record, offset, count)
	return c.writeElementsWithin(func(reader storage.Reader, w *resp.Writer) bool {
		if !parts.Next(reader) {
			w.WriteRaw([]byte("\r\n"))
			return false
		}
		w.WriteRaw(parts.GetPart())
		return true
	}, parts.GetBounds)
}

// replyWithString looks up the first key and replies with its string.
func (c *Context) replyWithString() (keyspace.Record, error) {
	record, err := c.LookupTyped(c.Args[1], keyspace.TypeString)
	if err != nil {
		return record, err
	}
	return record, c.writeString(&record)
}

func (c *Context) isStringEqual(record *keyspace.Record, value []byte) bool {
	return record.Exists() && record.Count == int64(len(value)) && bytes.Equal(c.ReadStringRange(record, 0, record.Count), value)
}

func runGet(c *Context) error {
	_, err := c.replyWithString()
	return err
}

func runGetDel(c *Context) error {
	record, err := c.replyWithString()
	if err == nil {
		c.Delete(&record)
	}
	return err
}

func runGetSet(c *Context) error {
	record, err := c.replyWithString()
	if err == nil {
		err = c.storeOnlyString(&record, c.Args[2], 0)
	}
	return err
}

func runGetEx(c *Context) error {
	options, err := parseWriteOptions(c.Args[2:], optionExpiry|optionPersist)
	if err != nil {
		return err
	}
	expireAtMillis, err := options.resolveExpiry(c, 0, "getex")
	if err != nil {
		return err
	}
	record, err := c.replyWithString()
	if err == nil && record.Exists() && options.has(optionExpiry|optionPersist) {
		c.setExpiry(&record, expireAtMillis)
	}
	return err
}

func runMGet(c *Context) error {
	c.Reply.WriteArrayHeader(len(c.Args) - 1)
	for _, key := range c.Args[1:] {
		record := c.Lookup(key)
		if err := c.writeString(&record); err != nil {
			return err
		}
		if err := c.CheckReplySize(); err != nil {
			return err
		}
	}
	return nil
}

// storeString overwrites a key, or deletes it if expireAtMillis has passed.
func (c *Context) storeString(record *keyspace.Record, value []byte, expireAtMillis int64) {
	if expireAtMillis != 0 && expireAtMillis < c.NowMillis {
		c.Delete(record)
		return
	}
	record.ExpireAtMillis = expireAtMillis
	c.SaveString(record, value)
}

// minMultiEntryStringBytes is the size from which one log entry would delay other writes noticeably.
const minMultiEntryStringBytes = 512 << 10

// storeOnlyString is storeString for a command that changes nothing else.
func (c *Context) storeOnlyString(record *keyspace.Record, value []byte, expireAtMillis int64) error {
	if len(value) < minMultiEntryStringBytes || expireAtMillis != 0 && expireAtMillis < c.NowMillis {
		c.storeString(record, value, expireAtMillis)
		return nil
	}
	record.ExpireAtMillis = expireAtMillis
	return c.BuildString(record, int64(len(value)), c.GetPartialCommitFunc(), func(part []byte) { value = value[copy(part, value):] })
}

// storeExpiringString is storeOnlyString for an expiry that the client has given in unit.
func (c *Context) storeExpiringString(record *keyspace.Record, value []byte, unit timeUnit, expireAtMillis int64) error {
	err := c.storeOnlyString(record, value, expireAtMillis)
	if restartedMillis := c.restartTTL(unit, expireAtMillis); err == nil && restartedMillis != expireAtMillis {
		c.setExpiry(record, restartedMillis)
	}
	return err
}

func runSet(c *Context) error {
	options, err := parseWriteOptions(c.Args[3:], optionNX|optionXX|optionIfEqual|optionGet|optionExpiry|optionKeepTTL)
	if err != nil {
		return err
	}
	var record keyspace.Record
	if options.has(optionGet | optionIfEqual | optionNX | optionXX) {
		record = c.Lookup(c.Args[1])
	} else {
		record = c.LookupWithoutPayload(c.Args[1])
	}
	expireAtMillis, err := options.resolveExpiry(c, record.ExpireAtMillis, "set")
	if err != nil {
		return err
	}
	if options.has(optionGet|optionIfEqual) && record.Exists() && record.Type != keyspace.TypeString {
		return ErrWrongType
	}
	isAllowed := options.allowsKey(record.Exists()) && (!options.has(optionIfEqual) || c.isStringEqual(&record, options.comparand))
	switch {
	case options.has(optionGet):
		err = c.writeString(&record)
	case isAllowed:
		c.Reply.WriteOK()
	default:
		c.Reply.WriteNull()
	}
	if !isAllowed || err != nil {
		return err
	} else if options.has(optionExpiry) {
		return c.storeExpiringString(&record, c.Args[2], options.unit, expireAtMillis)
	}
	return c.storeOnlyString(&record, c.Args[2], expireAtMillis)
}

func runSetNX(c *Context) error {
	record := c.Lookup(c.Args[1])
	if c.WriteFlag(!record.Exists()); !record.Exists() {
		return c.storeOnlyString(&record, c.Args[2], 0)
	}
	return nil
}

func newSetExHandler(unit timeUnit, name string) func(*Context) error {
	return func(c *Context) error {
		expireAtMillis, err := unit.parseExpiry(c, c.Args[2], 1, name)
		if err != nil {
			return err
		}
		record := c.LookupWithoutPayload(c.Args[1])
		c.Reply.WriteOK()
		return c.storeExpiringString(&record, c.Args[3], unit, expireAtMillis)
	}
}

func runMSet(c *Context) error {
	_, err := c.storeStrings(c.Args[1:], writeOptions{}, "mset")
	c.Reply.WriteOK()
	return err
}

func runMSetNX(c *Context) error {
	isStored, err := c.storeStrings(c.Args[1:], writeOptions{flags: optionNX}, "msetnx")
	c.WriteFlag(isStored)
	return err
}

func splitMSetExArguments(args [][]byte) (pairs, options [][]byte, err error) {
	keyCount, err := ParseInt(args[1])
	if err != nil || keyCount < 1 || keyCount > math.MaxInt32 {
		return nil, nil, Error("ERR invalid numkeys value or out of range")
	}
	if 2*keyCount > int64(len(args)-2) {
		return nil, nil, ErrSyntax
	}
	return args[2 : 2+2*keyCount], args[2+2*keyCount:], nil
}

func appendMSetExKeys(dst, args [][]byte) [][]byte {
	for pairs, _, _ := splitMSetExArguments(args); len(pairs) > 0; pairs = pairs[2:] {
		dst = append(dst, pairs[0])
	}
	return dst
}

func runMSetEx(c *Context) error {
	pairs, optionArgs, err := splitMSetExArguments(c.Args)
	if err != nil {
		return err
	}
	options, err := parseWriteOptions(optionArgs, optionNX|optionXX|optionExpiry|optionKeepTTL)
	if err != nil {
		return err
	}
	isStored, err := c.storeStrings(pairs, options, "msetex")
	c.WriteFlag(isStored)
	return err
}

// storeStrings sets all key-value pairs, or none if a key fails NX or XX.
func (c *Context) storeStrings(pairs [][]byte, options writeOptions, name string) (isStored bool, err error) {
	if len(pairs)%2 != 0 {
		return false, NewArityError(name)
	}
	expireAtMillis, err := options.resolveExpiry(c, 0, name)
	if err != nil {
		return false, err
	}
	for index := 0; index < len(pairs) && options.has(optionNX|optionXX); index += 2 {
		if record := c.Lookup(pairs[index]); !options.allowsKey(record.Exists()) {
			return false, nil
		}
	}
	for ; len(pairs) > 0; pairs = pairs[2:] {
		record := c.LookupWithoutPayload(pairs[0])
		if options.has(optionKeepTTL) {
			expireAtMillis = record.ExpireAtMillis
		}
		c.storeString(&record, pairs[1], expireAtMillis)
	}
	return true, nil
}

func runDelIfEq(c *Context) error {
	record, err := c.LookupTyped(c.Args[1], keyspace.TypeString)
	if err != nil {
		return err
	}
	isEqual := c.isStringEqual(&record, c.Args[2])
	if c.WriteFlag(isEqual); isEqual {
		c.Delete(&record)
	}
	return nil
}

func runAppend(c *Context) error {
	record, err := c.LookupTyped(c.Args[1], keyspace.TypeString)
	if err != nil {
		return err
	}
	return c.overwriteString(&record, record.Count, c.Args[2])
}

func runSetRange(c *Context) error {
	offset, err := ParseInt(c.Args[2])
	if err != nil {
		return err
	}
	if offset < 0 {
		return Error("ERR offset is out of range")
	}
	record, err := c.LookupTyped(c.Args[1], keyspace.TypeString)
	if err != nil {
		return err
	}
	if len(c.Args[3]) == 0 {
		c.Reply.WriteInt(record.Count)
		return nil
	}
	return c.overwriteString(&record, offset, c.Args[3])
}

func (c *Context) overwriteString(record *keyspace.Record, offset int64, data []byte) error {
	if offset > keyspace.MaxStringBytes-int64(len(data)) {
		return errStringTooLong
	}
	c.WriteStringRange(record, offset, data)
	c.Reply.WriteInt(record.Count)
	return nil
}

func runGetRange(c *Context) error {
	start, end, err := ParseIntPair(c.Args[2], c.Args[3])
	if err != nil {
		return err
	}
	record, err := c.LookupTyped(c.Args[1], keyspace.TypeString)
	if err != nil {
		return err
	}
	if end < 0 && start < 0 && start > end {
		return c.writeStringRange(&record, 0, 0)
	}
	offset, count := clampStringRange(start, end, record.Count)
	return c.writeStringRange(&record, offset, count)
}

// clampStringRange is ClampRange, except that an end before the string selects
// its first element, as in Valkey.
func clampStringRange(start, end, length int64) (first, count int64) {
	return ClampRange(start, max(end, -length), length)
}

func runIncr(c *Context) error { return c.incrementString(1) }

func runDecr(c *Context) error { return c.incrementString(-1) }

func runIncrBy(c *Context) error {
	increment, err := ParseInt(c.Args[2])
	if err != nil {
		return err
	}
	return c.incrementString(increment)
}

func runDecrBy(c *Context) error {
	decrement, err := ParseInt(c.Args[2])
	if err != nil {
		return err
	}
	if decrement == math.MinInt64 {
		return Error("ERR decrement would overflow")
	}
	return c.incrementString(-decrement)
}

func (c *Context) incrementString(increment int64) error {
	record, err := c.LookupTyped(c.Args[1], keyspace.TypeString)
	if err != nil {
		return err
	}
	// The payload of a large string is empty or starts with a zero byte, and so is not a number.
	sum, err := addToInteger(record.Payload, record.Exists(), increment)
	if err != nil {
		return err
	}
	c.SaveString(&record, c.formatInt(sum))
	c.Reply.WriteInt(sum)
	return nil
}

func runIncrByFloat(c *Context) error {
	record, err := c.LookupTyped(c.Args[1], keyspace.TypeString)
	if err != nil {
		return err
	}
	increment, err := parseExtendedFloat(c.Args[2])
	if err != nil {
		return err
	}
	sum, err := addToExtendedFloat(c.ReadStringRange(&record, 0, min(record.Count, maxExtendedFloatBytes)), record.Exists(), increment)
	if err != nil {
		return err
	}
	c.SaveString(&record, sum)
	c.Reply.WriteBulk(sum)
	return nil
}
