package command

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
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

// splitFieldList splits "option... FIELDS numfields field..." before the keyword.
func splitFieldList(args [][]byte) (options, fieldList [][]byte, err error) {
	keywordIndex := slices.IndexFunc(args[:len(args)-1], func(argument []byte) bool { return IsKeyword(argument, "fields") })
	if keywordIndex < 0 {
		return nil, nil, errFieldCount
	}
	return args[:keywordIndex], args[keywordIndex:], nil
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
func (c *Context) replyPerField(names [][]byte, reply func(hash *keyspace.MemberMap, field keyspace.Field)) error {
	hash, err := c.openNamedFields(keyspace.TypeHash, names)
	if err != nil {
		return err
	}
	return c.replyPerOpenField(hash, names, reply)
}

func (c *Context) replyPerOpenField(hash keyspace.MemberMap, names [][]byte, reply func(hash *keyspace.MemberMap, field keyspace.Field)) error {
	hash.LoadNames(names, 1)
	c.Reply.WriteArrayHeader(len(names))
	for _, name := range names {
		reply(&hash, hash.Find(name))
		if err := cmp.Or(c.CheckReplySize(), c.CheckEffectSize()); err != nil {
			return err
		}
	}
	hash.Commit()
	return nil
}

// storeField sets a field, or deletes it if expireAtMillis has passed.
func (c *Context) storeField(hash *keyspace.MemberMap, field *keyspace.Field, value []byte, expireAtMillis int64) {
	if c.hasPassed(expireAtMillis) {
		hash.Remove(field)
	} else {
		hash.Store(field, value, expireAtMillis)
	}
}

func newHExpireHandler(unit timeUnit, name string) func(*Context) error {
	return func(c *Context) error {
		options, fieldList, err := splitFieldList(c.Args[3:])
		if err != nil {
			return err
		}
		condition, err := parseExpiryCondition(options)
		if err != nil {
			return err
		}
		names, err := parseFieldList(fieldList, 1)
		if err != nil {
			return err
		}
		expireAtMillis, err := unit.parseExpiry(c, c.Args[2], 0, name)
		if err != nil {
			return err
		}
		hash, err := c.openNamedFields(keyspace.TypeHash, names)
		if err == nil {
			err = hash.PrepareExpiry(expireAtMillis, c.GetPartialCommitFunc())
		}
		if err != nil {
			return err
		}
		expireAtMillis = c.restartTTL(unit, expireAtMillis)
		return c.replyPerOpenField(hash, names, func(hash *keyspace.MemberMap, field keyspace.Field) {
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
			return replaceError(err, errFieldCount, ErrSyntax)
		}
		return c.replyPerField(names, func(_ *keyspace.MemberMap, field keyspace.Field) {
			c.writeExpiry(unit, field.Exists, field.ExpireAtMillis)
		})
	}
}

func runHPersist(c *Context) error {
	names, err := parseFieldList(c.Args[2:], 1)
	if err != nil {
		return err
	}
	return c.replyPerField(names, func(hash *keyspace.MemberMap, field keyspace.Field) {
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
	return c.replyPerField(names, func(hash *keyspace.MemberMap, field keyspace.Field) {
		c.writeFieldValue(field)
		hash.Remove(&field)
	})
}

// fieldWrite is a parsed HGETEX or HSETEX with its open hash.
type fieldWrite struct {
	writeOptions
	hash           keyspace.MemberMap
	expireAtMillis int64
	fields         [][]byte
}

func (c *Context) openFieldWrite(allowed optionFlags, argumentsPerField int, name string) (write fieldWrite, err error) {
	options, fieldList, err := splitFieldList(c.Args[2:])
	if err == nil {
		write.writeOptions, err = parseWriteOptions(options, allowed)
	}
	if err == nil {
		write.fields, err = parseFieldList(fieldList, argumentsPerField)
	}
	if err == nil {
		write.hash, err = c.openFieldsForWrite(keyspace.TypeHash, write.fields, argumentsPerField)
	}
	if err == nil && write.has(optionExpiry) {
		write.expireAtMillis, err = write.unit.parseExpiry(c, write.expiry, 0, name)
	}
	if err == nil && write.expireAtMillis != 0 {
		err = write.hash.PrepareExpiry(write.expireAtMillis, c.GetPartialCommitFunc())
		write.expireAtMillis = c.restartTTL(write.unit, write.expireAtMillis)
	}
	return write, err
}

func runHGetEx(c *Context) error {
	write, err := c.openFieldWrite(optionExpiry|optionPersist, 1, "hgetex")
	if err != nil {
		return err
	}
	return c.replyPerField(write.fields, func(hash *keyspace.MemberMap, field keyspace.Field) {
		c.writeFieldValue(field)
		if field.Exists && write.has(optionExpiry|optionPersist) && field.ExpireAtMillis != write.expireAtMillis {
			c.storeField(hash, &field, field.Value, write.expireAtMillis)
		}
	})
}

func runHSetEx(c *Context) error {
	write, err := c.openFieldWrite(optionNX|optionXX|fieldConditionOptions|optionExpiry|optionKeepTTL, 2, "hsetex")
	if err != nil {
		return err
	}
	hash, pairs := &write.hash, write.fields
	isAllowed := write.allowsKey(hash.Exists())
	for index := 0; isAllowed && write.has(fieldConditionOptions) && index < len(pairs); index += 2 {
		isAllowed = hash.Find(pairs[index]).Exists == write.has(optionFXX)
	}
	for ; isAllowed && len(pairs) > 0; pairs = pairs[2:] {
		if field := hash.Find(pairs[0]); write.has(optionKeepTTL) {
			hash.Store(&field, pairs[1], field.ExpireAtMillis)
		} else {
			c.storeField(hash, &field, pairs[1], write.expireAtMillis)
		}
	}
	hash.Commit()
	c.WriteFlag(isAllowed)
	return nil
}
