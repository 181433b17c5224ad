package command

import (
	"slices"

	"github.com/slotkv/slotkv/internal/keyspace"
)

// The integer replies of HEXPIRE and HPERSIST for one field, besides
// replyMissing and replyNoExpiry.
const (
	replyConditionFailed = 0
	replyExpiryChanged   = 1
	replyFieldDeleted    = 2
)

const (
	inFields      = "O(N) in the number of fields given"
	errFieldCount = Error("ERR numfields should be greater than 0 and match the provided number of fields")
)

func init() {
	RegisterGroup("hash",
		&Command{Name: "hpersist", Arity: -5, Flags: Write | Fast, Keys: FirstKey, Handler: runHPersist, Complexity: inFields},
		&Command{Name: "hgetex", Arity: -5, Flags: Write | Fast, Keys: FirstKey, Handler: runHGetEx, Complexity: inFields},
		&Command{Name: "hsetex", Arity: -6, Flags: Write | Fast, Keys: FirstKey, Handler: runHSetEx, Complexity: inFields},
		&Command{Name: "hgetdel", Arity: -5, Flags: Write | Fast | FreesSpace, Keys: FirstKey, Handler: runHGetDel, Complexity: inFields},
	)
}

func registerFieldExpiryCommands(setterName, getterName string, unit timeUnit) {
	RegisterGroup("hash",
		&Command{Name: setterName, Arity: -6, Flags: Write | Fast, Keys: FirstKey, Handler: newHExpireHandler(unit, setterName), Complexity: inFields},
		&Command{Name: getterName, Arity: -5, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: newHTTLHandler(unit), Complexity: inFields},
	)
}

// splitFieldList splits "option... FIELDS numfields field...".
func splitFieldList(args [][]byte, argumentsPerField int) (options, fields [][]byte, err error) {
	keywordIndex := slices.IndexFunc(args, func(argument []byte) bool { return IsKeyword(argument, "fields") })
	if keywordIndex < 0 || keywordIndex == len(args)-1 {
		return args, nil, errFieldCount
	}
	fields, err = parseFieldList(args[keywordIndex:], argumentsPerField)
	return args[:keywordIndex], fields, err
}

// parseFieldList parses "FIELDS numfields field...".
func parseFieldList(args [][]byte, argumentsPerField int) (fields [][]byte, err error) {
	if !IsKeyword(args[0], "fields") {
		return nil, ErrSyntax
	}
	fieldCount, err := ParseInt(args[1])
	if err != nil {
		return nil, err
	}
	if fields = args[2:]; fieldCount < 1 || len(fields)%argumentsPerField != 0 || fieldCount != int64(len(fields)/argumentsPerField) {
		return nil, errFieldCount
	}
	return fields, nil
}

// replyPerField opens the hash, and calls reply, which writes one element and
// may modify the field, for each name.
func (c *Context) replyPerField(names [][]byte, reply func(hash *keyspace.Table, field keyspace.Field)) error {
	hash, err := c.openTable(keyspace.TypeHash)
	if err != nil {
		return err
	}
	c.Reply.WriteArrayHeader(len(names))
	for _, name := range names {
		reply(&hash, hash.Find(name))
		if err := c.CheckReplySize(); err != nil {
			return err
		}
	}
	hash.Commit()
	return nil
}

// storeField sets a field, or deletes it if expireAtMillis has passed.
func (c *Context) storeField(hash *keyspace.Table, field *keyspace.Field, value []byte, expireAtMillis int64) {
	if c.hasPassed(expireAtMillis) {
		hash.Remove(field)
	} else {
		hash.Store(field, value, expireAtMillis)
	}
}

func newHExpireHandler(unit timeUnit, name string) func(*Context) error {
	return func(c *Context) error {
		options, names, err := splitFieldList(c.Args[3:], 1)
		if err != nil {
			return err
		}
		condition, err := parseExpiryCondition(options)
		if err != nil {
			return err
		}
		expireAtMillis, err := unit.parseExpiry(c.Args[2], 0, c.NowMillis, name)
		if err != nil {
			return err
		}
		return c.replyPerField(names, func(hash *keyspace.Table, field keyspace.Field) {
			switch {
			case !field.Exists:
				c.Reply.WriteInt(replyMissing)
				return
			case !condition.allows(field.ExpireAtMillis, expireAtMillis):
				c.Reply.WriteInt(replyConditionFailed)
				return
			case c.hasPassed(expireAtMillis):
				c.Reply.WriteInt(replyFieldDeleted)
			default:
				c.Reply.WriteInt(replyExpiryChanged)
			}
			c.storeField(hash, &field, field.Value, expireAtMillis)
		})
	}
}

func newHTTLHandler(unit timeUnit) func(*Context) error {
	return func(c *Context) error {
		names, err := parseFieldList(c.Args[2:], 1)
		if err != nil {
			return err
		}
		return c.replyPerField(names, func(_ *keyspace.Table, field keyspace.Field) {
			c.writeExpiry(unit, field.Exists, field.ExpireAtMillis)
		})
	}
}

func runHPersist(c *Context) error {
	names, err := parseFieldList(c.Args[2:], 1)
	if err != nil {
		return err
	}
	return c.replyPerField(names, func(hash *keyspace.Table, field keyspace.Field) {
		if field.ExpireAtMillis == 0 {
			c.writeExpiry(absoluteMillis, field.Exists, 0)
			return
		}
		hash.Store(&field, field.Value, 0)
		c.Reply.WriteInt(replyExpiryChanged)
	})
}

func runHGetDel(c *Context) error {
	names, err := parseFieldList(c.Args[2:], 1)
	if err != nil {
		return err
	}
	return c.replyPerField(names, func(hash *keyspace.Table, field keyspace.Field) {
		c.writeOptionalBulk(field.Value, field.Exists)
		hash.Remove(&field)
	})
}

// parseFieldWrite parses the arguments of HGETEX and HSETEX.
func (c *Context) parseFieldWrite(allowed optionFlags, argumentsPerField int, name string) (options writeOptions, expireAtMillis int64, fields [][]byte, err error) {
	optionArgs, fields, fieldsErr := splitFieldList(c.Args[2:], argumentsPerField)
	if options, err = parseWriteOptions(optionArgs, allowed); err == nil {
		err = fieldsErr
	}
	if err == nil && options.has(optionExpiry) {
		expireAtMillis, err = options.unit.parseExpiry(options.expiry, 0, c.NowMillis, name)
	}
	return options, expireAtMillis, fields, err
}

func runHGetEx(c *Context) error {
	options, expireAtMillis, names, err := c.parseFieldWrite(optionExpiry|optionPersist, 1, "hgetex")
	if err != nil {
		return err
	}
	return c.replyPerField(names, func(hash *keyspace.Table, field keyspace.Field) {
		c.writeOptionalBulk(field.Value, field.Exists)
		if field.Exists && options.has(optionExpiry|optionPersist) && field.ExpireAtMillis != expireAtMillis {
			c.storeField(hash, &field, field.Value, expireAtMillis)
		}
	})
}

func runHSetEx(c *Context) error {
	const allowed = optionNX | optionXX | fieldConditionOptions | optionExpiry | optionKeepTTL
	options, expireAtMillis, pairs, err := c.parseFieldWrite(allowed, 2, "hsetex")
	if err != nil {
		return err
	}
	hash, err := c.openTable(keyspace.TypeHash)
	if err != nil {
		return err
	}
	isAllowed := options.allowsKey(hash.Exists())
	for index := 0; isAllowed && options.has(fieldConditionOptions) && index < len(pairs); index += 2 {
		isAllowed = hash.Find(pairs[index]).Exists == options.has(optionFXX)
	}
	for ; isAllowed && len(pairs) > 0; pairs = pairs[2:] {
		if field := hash.Find(pairs[0]); options.has(optionKeepTTL) {
			hash.Store(&field, pairs[1], field.ExpireAtMillis)
		} else {
			c.storeField(&hash, &field, pairs[1], expireAtMillis)
		}
	}
	hash.Commit()
	c.WriteFlag(isAllowed)
	return nil
}
