package command

import (
	"math"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/storage"
)

// This file holds the handlers that hashes and sets share.

const samplingNote = "Picks from a large collection are approximately uniform."

// openMemberMap opens the hash or set at the first key, without expired fields.
func (c *Context) openMemberMap(valueType keyspace.Type) (keyspace.MemberMap, error) {
	memberMap, err := c.OpenMemberMap(c.Args[1], valueType)
	if err == nil && memberMap.HasExpiredFields() {
		err = memberMap.DeleteExpiredFields(c.GetPartialCommitFunc())
	}
	return memberMap, err
}

// openNamedFields is openMemberMap for a command that uses only the fields in names and adds none.
// Its time does not depend on how many others have expired.
func (c *Context) openNamedFields(valueType keyspace.Type, names [][]byte) (keyspace.MemberMap, error) {
	memberMap, err := c.OpenMemberMap(c.Args[1], valueType)
	if err == nil && memberMap.HasExpiredFields() {
		memberMap.DeleteNamedExpiredFields(names, 1)
	}
	return memberMap, err
}

// openFieldsForWrite is openNamedFields for a command that may add the fields names[0], names[stride], and so on.
func (c *Context) openFieldsForWrite(valueType keyspace.Type, names [][]byte, stride int) (keyspace.MemberMap, error) {
	memberMap, err := c.OpenMemberMap(c.Args[1], valueType)
	if err == nil && memberMap.HasExpiredFields() {
		if err = memberMap.DeleteSomeExpiredFields(len(names)/stride, c.GetPartialCommitFunc()); err == nil {
			memberMap.DeleteNamedExpiredFields(names, stride)
		}
	}
	return memberMap, err
}

// fieldFormat is the shape of a reply that lists fields.
type fieldFormat uint8

const (
	asNames fieldFormat = iota
	asValues
	asSet
	asMap
	// asPairs is an array of pairs in RESP3, and a flat array in RESP2.
	asPairs
)

func (f fieldFormat) writeHeader(w *resp.Writer, fieldCount int64) {
	switch {
	case f == asSet:
		w.WriteSetHeader(int(fieldCount))
	case f == asMap || f == asPairs && !w.IsRESP3():
		w.WriteMapHeader(int(fieldCount))
	default:
		w.WriteArrayHeader(int(fieldCount))
	}
}

func (f fieldFormat) writeField(w *resp.Writer, name, value []byte) {
	if f == asPairs && w.IsRESP3() {
		w.WriteArrayHeader(2)
	}
	if f != asValues {
		w.WriteBulk(name)
	}
	if f != asNames && f != asSet {
		w.WriteBulk(value)
	}
}

// fieldSource is a keyspace.MemberMapReader or a keyspace.Sampler.
type fieldSource interface {
	Next(storage.Reader) bool
	Name() []byte
	Value() []byte
	ReleaseEntry()
}

func (c *Context) writeFields(source fieldSource, fieldCount int64, format fieldFormat, version uint64) error {
	format.writeHeader(c.Reply, fieldCount)
	return c.WriteElements(func(reader storage.Reader, w *resp.Writer) bool {
		if !source.Next(reader) {
			return false
		}
		if format.writeField(w, source.Name(), source.Value()); storage.HasReadLargeEntry(reader) {
			source.ReleaseEntry()
		}
		return true
	}, version)
}

func (c *Context) writeMemberMap(memberMap *keyspace.MemberMap, format fieldFormat) error {
	if !memberMap.IsPacked() {
		fields := memberMap.NewReader()
		fields.ReadDirectlyFrom(c.Txn)
		return c.writeFields(&fields, memberMap.Count, format, memberMap.Version)
	}
	format.writeHeader(c.Reply, memberMap.Count)
	fields := memberMap.NewReader()
	for fields.Next(nil) {
		format.writeField(c.Reply, fields.Name(), fields.Value())
	}
	return nil
}

func newListingHandler(valueType keyspace.Type, format fieldFormat) func(*Context) error {
	return func(c *Context) error {
		memberMap, err := c.openMemberMap(valueType)
		if err != nil {
			return err
		}
		return c.writeMemberMap(&memberMap, format)
	}
}

// newFieldHandler serves a command that replies with a property of one field.
func newFieldHandler(valueType keyspace.Type, reply func(*Context, keyspace.Field)) func(*Context) error {
	return func(c *Context) error {
		memberMap, err := c.openNamedFields(valueType, c.Args[2:])
		if err == nil {
			reply(c, memberMap.Find(c.Args[2]))
		}
		return err
	}
}

func (c *Context) writeFieldExistence(field keyspace.Field) { c.WriteFlag(field.Exists) }

func (c *Context) writeFieldValue(field keyspace.Field) {
	c.writeOptionalBulk(field.Value, field.Exists)
}

func (c *Context) writeFieldLength(field keyspace.Field) { c.Reply.WriteInt(int64(len(field.Value))) }

func newRemoveHandler(valueType keyspace.Type) func(*Context) error {
	return func(c *Context) error {
		memberMap, err := c.openNamedFields(valueType, c.Args[2:])
		if err != nil {
			return err
		}
		memberMap.LoadNames(c.Args[2:], 1)
		oldCount := memberMap.Count
		for _, name := range c.Args[2:] {
			field := memberMap.Find(name)
			memberMap.Remove(&field)
		}
		c.Reply.WriteInt(oldCount - memberMap.Count)
		memberMap.Commit()
		return nil
	}
}

// ParseSampleArguments parses "count [keyword]" of HRANDFIELD and its
// relatives. A negative count allows repetitions.
func ParseSampleArguments(args [][]byte, keyword string) (count int64, hasKeyword bool, err error) {
	if count, err = parseSymmetricInt(args[0]); err != nil {
		return 0, false, err
	}
	if hasKeyword = len(args) > 1; len(args) > 2 || hasKeyword && !IsKeyword(args[1], keyword) {
		return 0, false, ErrSyntax
	}
	if hasKeyword && max(count, -count) > math.MaxInt64/2 {
		return 0, false, ErrOutOfRange
	}
	return count, hasKeyword, nil
}

// parseSymmetricInt parses an integer that can be negated.
func parseSymmetricInt(argument []byte) (int64, error) {
	value, err := ParseInt(argument)
	if value == math.MinInt64 {
		return 0, Errorf("ERR value is out of range, value must between %d and %d", -math.MaxInt64, math.MaxInt64)
	}
	return value, err
}

func newRandomHandler(valueType keyspace.Type) func(*Context) error {
	return func(c *Context) (err error) {
		if valueType == keyspace.TypeSet && len(c.Args) > 3 {
			return ErrSyntax
		}
		count, hasCount, hasValues := int64(1), len(c.Args) > 2, false
		if hasCount {
			if count, hasValues, err = ParseSampleArguments(c.Args[2:], "withvalues"); err != nil {
				return err
			}
		}
		memberMap, err := c.openMemberMap(valueType)
		if err != nil {
			return err
		}
		if !hasCount {
			c.writeRandomName(&memberMap)
			return nil
		}
		fieldCount, format := min(count, memberMap.Count), asNames
		if count < 0 && memberMap.Exists() {
			fieldCount = -count
		}
		if hasValues {
			format = asPairs
		}
		return c.writeFields(memberMap.NewSampler(max(fieldCount, 0), count > 0), max(fieldCount, 0), format, memberMap.Version)
	}
}

// writeRandomName replies with a random name and returns it, or replies with null.
func (c *Context) writeRandomName(memberMap *keyspace.MemberMap) []byte {
	sampler := memberMap.NewSampler(min(1, memberMap.Count), false)
	exists := sampler.Next(c.Txn)
	c.writeOptionalBulk(sampler.Name(), exists)
	return sampler.Name()
}

func newMemberMapScanHandler(valueType keyspace.Type) func(*Context) error {
	return func(c *Context) error {
		cursor, err := ParseCursor(c.Args[2])
		if err != nil {
			return err
		}
		memberMap, err := c.openFieldsForWrite(valueType, nil, 1)
		if err != nil {
			return err
		}
		options, err := ParseScanOptions(c.Args[3:], valueType)
		if err != nil && memberMap.Exists() {
			return err
		}
		page := ScanPage{elements: c.newScratchWriter()}
		cursor = memberMap.Scan(cursor, options.Count, func(name, value []byte) {
			if !options.Matches(c, name) {
				return
			}
			if page.Add(name); valueType == keyspace.TypeHash && !options.OmitsValues {
				page.Add(value)
			}
		})
		page.WriteReply(c.Reply, cursor)
		return nil
	}
}
