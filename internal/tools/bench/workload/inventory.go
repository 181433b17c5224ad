package workload

import (
	"bytes"
	"encoding/binary"
	"strconv"
)

// Shape is the layout of a full-size player's inventory.
type Shape string

// The shapes. Each has a mean size of about 300 KB.
const (
	// ShapeMixed gives a third of the players each of the other shapes.
	ShapeMixed Shape = "mixed"
	// ShapeHash is one hash, and an item is a field.
	ShapeHash Shape = "hash"
	// ShapeStrings has one string for each item.
	ShapeStrings Shape = "strings"
	// ShapeCollections has one small hash, set or sorted set for each item.
	ShapeCollections Shape = "collections"
)

var concreteShapes = []Shape{ShapeHash, ShapeStrings, ShapeCollections}

// span is an inclusive range of integers.
type span struct{ low, high int }

func (s span) pickValue(seed uint64) int { return s.low + int(mixBits(seed)%uint64(s.high-s.low+1)) }

var (
	itemCounts = map[Shape]span{ShapeHash: {1000, 3000}, ShapeStrings: {24, 48}, ShapeCollections: {200, 400}}
	fieldBytes = span{80, 184}
	// One string in eight is large.
	smallStringBytes, largeStringBytes = span{1000, 9000}, span{10_000, 50_000}
	entryCounts, entryBytes            = span{8, 24}, span{40, 84}
)

const (
	// countDigits is the width of the decimal purchase count that starts a field or a string.
	countDigits = 8
	zeroCount   = "00000000"
	fieldPrefix = "item:"
	// countEntry names the entry of a collection that holds its purchase count. In a set, the count follows the name.
	countEntry = "#"
	// bodyText fills 7/16 of each chunk of a body, as the member names of a document would.
	bodyText       = `,"rarity":"common","bound":false,"durability":100,"sockets":[],"origin":"quest","enchantments":{},"tradable":true}`
	bodyChunkBytes = 256
)

// itemType is the storage of an item, and the purchase script's name for it.
type itemType string

const (
	typeField     itemType = "field"
	typeString    itemType = "string"
	typeHash      itemType = "hash"
	typeSet       itemType = "set"
	typeSortedSet itemType = "zset"
)

// appendBody appends size bytes, of which at least 9/16 are pseudo-random, so that they compress by less than 2:1.
func appendBody(dst []byte, identity uint64, size int) []byte {
	for ; size > 0; size -= bodyChunkBytes {
		chunkBytes := min(size, bodyChunkBytes)
		textBytes := chunkBytes * 7 / 16
		randomEnd := len(dst) + chunkBytes - textBytes
		for len(dst) < randomEnd {
			identity += goldenRatio
			dst = binary.LittleEndian.AppendUint64(dst, mixBits(identity))
		}
		dst = append(dst[:randomEnd], bodyText[:textBytes]...)
	}
	return dst
}

// inventory derives the items of one player from its identity. An item consists
// of constant bytes and of the number of times that it was bought.
type inventory struct {
	records   *population
	record    uint32
	identity  uint64
	shape     Shape
	itemCount int
}

func newInventory(records *population, record uint32, shape Shape) inventory {
	if shape == ShapeMixed {
		shape = concreteShapes[int(record)%len(concreteShapes)]
	}
	identity := records.identify(record)
	return inventory{records, record, identity, shape, itemCounts[shape].pickValue(identity)}
}

func (v inventory) identifyItem(item int) uint64 { return mixBits(v.identity + uint64(item) + 1) }

func (v inventory) getItemType(item int) itemType {
	switch v.shape {
	case ShapeHash:
		return typeField
	case ShapeStrings:
		return typeString
	default:
		return [...]itemType{typeHash, typeSet, typeSortedSet}[item%3]
	}
}

func (v inventory) getBodyBytes(item int) int {
	identity := v.identifyItem(item)
	switch {
	case v.shape == ShapeHash:
		return fieldBytes.pickValue(identity)
	case identity%8 == 0:
		return largeStringBytes.pickValue(identity)
	default:
		return smallStringBytes.pickValue(identity)
	}
}

func (v inventory) countEntries(item int) int { return entryCounts.pickValue(v.identifyItem(item)) }

// getEntryBytes includes the letter that starts an entry and identifies it within its collection.
func (v inventory) getEntryBytes(item, entry int) int {
	return entryBytes.pickValue(v.identifyItem(item) + uint64(entry) + 1)
}

func (v inventory) appendEntry(dst []byte, item, entry int) []byte {
	return appendBody(append(dst, byte('a'+entry)), mixBits(v.identifyItem(item)^uint64(entry)), v.getEntryBytes(item, entry)-1)
}

func appendFieldName(dst []byte, item int) []byte {
	return strconv.AppendInt(append(dst, fieldPrefix...), int64(item), 10)
}

// countBytes returns the size of all fields, members and values, without the keys.
func (v inventory) countBytes() (total int) {
	var name [16]byte
	for item := range v.itemCount {
		switch v.shape {
		case ShapeHash:
			total += len(appendFieldName(name[:0], item)) + countDigits + v.getBodyBytes(item)
		case ShapeStrings:
			total += countDigits + v.getBodyBytes(item)
		default:
			for entry := range v.countEntries(item) {
				total += v.getEntryBytes(item, entry)
			}
		}
	}
	return total
}

func (v inventory) writePartKey(e *Encoder, part int) {
	e.scratch = strconv.AppendInt(v.records.appendKey(e.scratch[:0], v.record, ":part:"), int64(part), 10)
	e.WriteBulk(e.scratch)
}

func (v inventory) writeItemKey(e *Encoder, item int) {
	if v.shape == ShapeHash {
		e.writeKey(v.records, v.record, inventorySuffix)
	} else {
		v.writePartKey(e, item)
	}
}

func (e *Encoder) writeFieldName(item int) {
	e.scratch = appendFieldName(e.scratch[:0], item)
	e.WriteBulk(e.scratch)
}

// encodeDelete removes an inventory of any shape and seed.
func (v inventory) encodeDelete(e *Encoder) {
	partCount := itemCounts[ShapeCollections].high
	e.beginKeyCommand("DEL", v.records, v.record, inventorySuffix, partCount)
	for part := range partCount {
		v.writePartKey(e, part)
	}
}

func (v inventory) encodeLoad(e *Encoder) {
	if v.shape == ShapeHash {
		e.beginKeyCommand("HSET", v.records, v.record, inventorySuffix, 2*v.itemCount)
	}
	for item := range v.itemCount {
		switch v.shape {
		case ShapeHash:
			e.writeFieldName(item)
		case ShapeStrings:
			e.beginCommand("SET", 2)
			v.writePartKey(e, item)
		default:
			v.encodeLoadCollection(e, item)
			continue
		}
		e.scratch = appendBody(append(e.scratch[:0], zeroCount...), v.identifyItem(item), v.getBodyBytes(item))
		e.WriteBulk(e.scratch)
	}
}

func (v inventory) encodeLoadCollection(e *Encoder, item int) {
	storage, entryCount := v.getItemType(item), v.countEntries(item)
	switch storage {
	case typeHash:
		e.beginCommand("HSET", 3+2*entryCount)
		v.writePartKey(e, item)
		e.writeStrings(countEntry, "0")
	case typeSet:
		e.beginCommand("SADD", 2+entryCount)
		v.writePartKey(e, item)
		e.writeStrings(countEntry + "0")
	default:
		e.beginCommand("ZADD", 3+2*entryCount)
		v.writePartKey(e, item)
		e.writeStrings("0", countEntry)
	}
	for entry := range entryCount {
		e.scratch = v.appendEntry(e.scratch[:0], item, entry)
		switch storage {
		case typeHash:
			e.WriteBulk(e.scratch[:1])
		case typeSortedSet:
			e.WriteBulkInt(int64(entry))
		}
		e.WriteBulk(e.scratch)
	}
}

func (v inventory) encodeGetItem(e *Encoder, item int) {
	switch v.getItemType(item) {
	case typeField:
		e.beginKeyCommand("HGET", v.records, v.record, inventorySuffix, 1)
		e.writeFieldName(item)
		return
	case typeSortedSet:
		e.beginCommand("ZRANGE", 4)
		v.writePartKey(e, item)
		e.writeStrings("0", "-1", "WITHSCORES")
		return
	case typeString:
		e.beginCommand("GET", 1)
	case typeHash:
		e.beginCommand("HGETALL", 1)
	case typeSet:
		e.beginCommand("SMEMBERS", 1)
	}
	v.writePartKey(e, item)
}

// readItem compares every byte of an item, and returns its purchase count.
func (v inventory) readItem(replies *replyCursor, item int) int64 {
	if v.shape == ShapeCollections {
		return v.readCollection(replies, item)
	}
	value := replies.readBulk()
	replies.expected = appendBody(replies.expected[:0], v.identifyItem(item), v.getBodyBytes(item))
	if len(value) < countDigits || !bytes.Equal(value[countDigits:], replies.expected) {
		replies.fail("item %d is corrupt, or belongs to another key", item)
		return 0
	}
	return replies.parseInteger(value[:countDigits])
}

func (v inventory) readCollection(replies *replyCursor, item int) (purchaseCount int64) {
	storage, entryCount := v.getItemType(item), v.countEntries(item)
	if storage == typeSet {
		replies.expectLength(entryCount + 1)
	} else {
		replies.expectLength(2 * (entryCount + 1))
	}
	// Bit entryCount stands for countEntry.
	seenEntries := 0
	for range entryCount + 1 {
		name := replies.readBulk()
		if len(name) == 0 {
			break
		}
		value := name[1:]
		if storage != typeSet {
			value = replies.readBulk()
		}
		entry := int(name[0] - 'a')
		switch {
		case name[0] == countEntry[0] && (storage == typeSet || len(name) == 1):
			entry, purchaseCount = entryCount, replies.parseInteger(value)
		case entry >= entryCount || !v.isEntryIntact(replies, item, entry, name, value):
			replies.fail("entry %.20q of item %d is corrupt, or belongs to another key", name, item)
			return 0
		}
		seenEntries |= 1 << entry
	}
	if seenEntries != 1<<(entryCount+1)-1 {
		replies.fail("item %d lacks an entry", item)
	}
	return purchaseCount
}

func (v inventory) isEntryIntact(replies *replyCursor, item, entry int, name, value []byte) bool {
	replies.expected = v.appendEntry(replies.expected[:0], item, entry)
	switch v.getItemType(item) {
	case typeHash:
		return len(name) == 1 && bytes.Equal(value, replies.expected)
	case typeSortedSet:
		return bytes.Equal(name, replies.expected) && replies.parseInteger(value) == int64(entry)
	default:
		return bytes.Equal(name, replies.expected)
	}
}

func (v inventory) encodeGetAll(e *Encoder) {
	switch v.shape {
	case ShapeHash:
		e.beginKeyCommand("HGETALL", v.records, v.record, inventorySuffix, 0)
	case ShapeStrings:
		e.beginCommand("MGET", v.itemCount)
		for item := range v.itemCount {
			v.writePartKey(e, item)
		}
	default:
		for item := range v.itemCount {
			v.encodeGetItem(e, item)
		}
	}
}

// readAll consumes the replies to encodeGetAll, and passes the purchase count of every item to visit.
func (v inventory) readAll(replies *replyCursor, visit func(item int, purchaseCount int64)) {
	var isSeen []bool
	switch v.shape {
	case ShapeHash:
		replies.expectLength(2 * v.itemCount)
		isSeen = make([]bool, v.itemCount)
	case ShapeStrings:
		replies.expectLength(v.itemCount)
	}
	for index := 0; index < v.itemCount && replies.err == nil; index++ {
		item := index
		if v.shape == ShapeHash {
			number, hasPrefix := bytes.CutPrefix(replies.readBulk(), []byte(fieldPrefix))
			if item = int(replies.parseInteger(number)); !hasPrefix || item < 0 || item >= v.itemCount || isSeen[item] {
				replies.fail("the inventory has the unexpected or repeated field %.20q", number)
				return
			}
			isSeen[item] = true
		}
		if purchaseCount := v.readItem(replies, item); replies.err == nil {
			visit(item, purchaseCount)
		}
	}
}
