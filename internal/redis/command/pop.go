package command

import (
	"cmp"
	"time"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// This file holds what the pop commands of lists, sets and sorted sets share.

// parsePopCount parses the optional count, which is 1 if absent. It returns tooMany for further arguments.
func parsePopCount(args [][]byte, tooMany error) (count int64, hasCount bool, err error) {
	switch len(args) {
	case 0:
		return 1, false, nil
	case 1:
		count, err = ParseIntAtLeast(args[0], 0, ErrNotPositive)
		return count, true, err
	}
	return 0, false, tooMany
}

// parseOptionalTimeout parses the timeout argument that only the blocking form
// of a command has.
func parseOptionalTimeout(timeoutArgs [][]byte) (time.Duration, error) {
	if len(timeoutArgs) == 0 {
		return 0, nil
	}
	return ParseTimeout(timeoutArgs[0])
}

// findPopSource returns the first of keys that exists. If none does, it blocks, or replies with null
// if timeoutArgs is empty.
func (c *Context) findPopSource(valueType keyspace.Type, keys, timeoutArgs [][]byte) (record keyspace.Record, err error) {
	timeout, err := parseOptionalTimeout(timeoutArgs)
	for index := 0; index < len(keys) && err == nil && !record.Exists(); index++ {
		record, err = c.LookupTyped(keys[index], valueType)
	}
	if err != nil || record.Exists() {
		return record, err
	}
	if len(timeoutArgs) > 0 {
		return record, c.blockOnKeys(valueType, keys, timeout)
	}
	c.Reply.WriteNullArray()
	return record, nil
}

// multiPop describes LMPOP or ZMPOP.
type multiPop struct {
	valueType           keyspace.Type
	firstEnd, secondEnd string
	pop                 func(c *Context, record keyspace.Record, count int64, isSecondEnd bool) error
}

func (m multiPop) runImmediate(c *Context) error { return m.run(c, c.Args[1:], nil) }

func (m multiPop) runBlocking(c *Context) error { return m.run(c, c.Args[2:], c.Args[1:2]) }

// run handles "numkeys key... firstEnd|secondEnd [COUNT count]".
func (m multiPop) run(c *Context, args, timeoutArgs [][]byte) error {
	keyCount, err := ParseIntAtLeast(args[0], 1, Error("ERR numkeys should be greater than 0"))
	if err != nil {
		return err
	}
	if keyCount >= int64(len(args)-1) {
		return ErrSyntax
	}
	count, options := int64(1), args[2+keyCount:]
	end, err := parseKeyword[uint8](args[1+keyCount], ErrSyntax, m.firstEnd, m.secondEnd)
	if err == nil && len(options) >= 2 && IsKeyword(options[0], "count") {
		count, err = ParseIntAtLeast(options[1], 1, Error("ERR count should be greater than 0"))
		options = options[2:]
	}
	if err != nil || len(options) > 0 {
		return cmp.Or[error](err, ErrSyntax)
	}
	record, err := c.findPopSource(m.valueType, args[1:1+keyCount], timeoutArgs)
	if err != nil || !record.Exists() {
		return err
	}
	c.Reply.WriteArrayHeader(2)
	c.Reply.WriteBulk(record.Key)
	return m.pop(c, record, count, end == 1)
}
