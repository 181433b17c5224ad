package command

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"math/bits"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// stepsPerChunk is the work on one chunk of a string, which costs no read if it is all zeros.
const stepsPerChunk = 4

func init() {
	const inRange = "O(N) in the length of the range"
	RegisterGroup("bitmap",
		&Command{Name: "getbit", Arity: 3, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: runGetBit, Complexity: "O(1)"},
		&Command{Name: "setbit", Arity: 4, Flags: Write, Keys: FirstKey, Handler: runSetBit, Complexity: "O(1)", Note: "Padding takes no space."},
		&Command{Name: "bitcount", Arity: -2, Flags: ReadOnly, Keys: FirstKey, Handler: runBitCount, Complexity: inRange},
		&Command{Name: "bitpos", Arity: -3, Flags: ReadOnly, Keys: FirstKey, Handler: runBitPos, Complexity: inRange},
		&Command{Name: "bitop", Arity: -4, Flags: Write, Keys: KeySpec{First: 2, Last: -1, Step: 1, written: onlyFirstKey}, Handler: runBitOp,
			Complexity: "O(N*K) for K strings, the longest of length N", Note: BuildNote},
	)
}

const (
	bitOffsetLimit = 8 * keyspace.MaxStringBytes
	errBitOffset   = Error("ERR bit offset is not an integer or out of range")
)

// parseBitOffset parses an offset that counts units of unitBits.
func parseBitOffset(argument []byte, unitBits int64) (int64, error) {
	offset, err := ParseIntAtLeast(argument, 0, errBitOffset)
	if err != nil || offset > (bitOffsetLimit-1)/unitBits {
		return 0, errBitOffset
	}
	return offset * unitBits, nil
}

func runGetBit(c *Context) error {
	offset, err := parseBitOffset(c.Args[2], 1)
	if err != nil {
		return err
	}
	record, err := c.LookupTyped(c.Args[1], keyspace.TypeString)
	if err != nil {
		return err
	}
	c.Reply.WriteInt(int64(c.readBits(&record, offset, 1)))
	return nil
}

func runSetBit(c *Context) error {
	offset, err := parseBitOffset(c.Args[2], 1)
	if err != nil {
		return err
	}
	bit, err := ParseInt(c.Args[3])
	if err != nil || bit&^1 != 0 {
		return Error("ERR bit is not an integer or out of range")
	}
	record, err := c.LookupTyped(c.Args[1], keyspace.TypeString)
	if err != nil {
		return err
	}
	c.Reply.WriteInt(int64(c.readBits(&record, offset, 1)))
	c.writeBits(&record, offset, 1, uint64(bit))
	return nil
}

// readBitWindow returns the bytes that hold width bits from offset on; those
// beyond the string are zero. The result is valid until the next call.
func (c *Context) readBitWindow(record *keyspace.Record, offset int64, width int) []byte {
	first := offset / 8
	window := c.numberBuffer[:(int(offset%8)+width+7)/8]
	clear(window)
	if first < record.Count {
		copy(window, c.ReadStringRange(record, first, min(int64(len(window)), record.Count-first)))
	}
	return window
}

// readBits returns up to 64 bits, the most significant first.
func (c *Context) readBits(record *keyspace.Record, offset int64, width int) (value uint64) {
	window := c.readBitWindow(record, offset, width)
	for position := int(offset % 8); width > 0; position, width = position+1, width-1 {
		value = value<<1 | uint64(window[position/8]>>(7-position%8)&1)
	}
	return value
}

// writeBits stores the low width bits of value, unless that changes nothing.
func (c *Context) writeBits(record *keyspace.Record, offset int64, width int, value uint64) {
	window := c.readBitWindow(record, offset, width)
	isChanged := offset/8+int64(len(window)) > record.Count
	for position := int(offset % 8); width > 0; position, width = position+1, width-1 {
		if shift := 7 - position%8; window[position/8]>>shift&1 != byte(value>>(width-1)&1) {
			window[position/8] ^= 1 << shift
			isChanged = true
		}
	}
	if isChanged {
		c.WriteStringRange(record, offset/8, window)
	}
}

// bitRange holds the arguments "start [end [BYTE|BIT]]".
type bitRange struct {
	start, end int64
	unitBits   int64
}

func parseBitRange(args [][]byte) (r bitRange, err error) {
	r = bitRange{end: -1, unitBits: 8}
	if len(args) > 3 {
		return r, ErrSyntax
	}
	if len(args) > 0 {
		r.start, err = ParseInt(args[0])
	}
	if len(args) > 1 && err == nil {
		r.end, err = ParseInt(args[1])
	}
	if len(args) > 2 && err == nil {
		if IsKeyword(args[2], "bit") {
			r.unitBits = 1
		} else if !IsKeyword(args[2], "byte") {
			err = ErrSyntax
		}
	}
	return r, err
}

// resolve returns the half-open range of bits in a string of length bytes.
func (r bitRange) resolve(length int64) (firstBit, limitBit int64) {
	first, count := clampStringRange(r.start, r.end, 8*length/r.unitBits)
	return first * r.unitBits, (first + count) * r.unitBits
}

// visitBitRange calls visit with consecutive parts of the bytes that hold the
// bits [firstBit, limitBit). Bits outside that range are replaced by those of filler.
func (c *Context) visitBitRange(record *keyspace.Record, firstBit, limitBit int64, filler byte, visit func(offset int64, part []byte) (more bool)) {
	if firstBit == limitBit {
		return
	}
	firstByte, lastByte := firstBit/8, (limitBit-1)/8
	visitEdge := func(offset int64, value byte) bool {
		mask := byte(0xff)
		if offset == firstByte {
			mask >>= firstBit % 8
		}
		if offset == lastByte {
			mask &= 0xff << (7 - (limitBit-1)%8)
		}
		c.numberBuffer[0] = value&mask | filler&^mask
		return visit(offset, c.numberBuffer[:1])
	}
	parts := keyspace.NewStringReader(record, firstByte, lastByte-firstByte+1)
	parts.ReadDirectlyFrom(c.Txn)
	defer parts.Close()
	for offset := firstByte; parts.Next(c.Txn); offset += int64(len(parts.GetPart())) {
		c.CountSteps(stepsPerChunk)
		part := parts.GetPart()
		last := int64(len(part) - 1)
		if !visitEdge(offset, part[0]) || last > 0 && (!visit(offset+1, part[1:last]) || !visitEdge(offset+last, part[last])) {
			return
		}
	}
}

func runBitCount(c *Context) error {
	selected, err := parseBitRange(c.Args[2:])
	if err != nil {
		return err
	}
	record, err := c.LookupTyped(c.Args[1], keyspace.TypeString)
	if err != nil {
		return err
	}
	bitCount := 0
	if selected.start >= 0 || selected.end >= 0 || selected.start <= selected.end {
		firstBit, limitBit := selected.resolve(record.Count)
		c.visitBitRange(&record, firstBit, limitBit, 0, func(_ int64, part []byte) bool {
			bitCount += countSetBits(part)
			return true
		})
	}
	c.Reply.WriteInt(int64(bitCount))
	return nil
}

func countSetBits(data []byte) (count int) {
	countWord := func(word []byte) int { return bits.OnesCount64(binary.LittleEndian.Uint64(word)) }
	for ; len(data) >= 64; data = data[64:] {
		line := (*[64]byte)(data)
		count += countWord(line[:]) + countWord(line[8:]) + countWord(line[16:]) + countWord(line[24:]) +
			countWord(line[32:]) + countWord(line[40:]) + countWord(line[48:]) + countWord(line[56:])
	}
	for ; len(data) >= 8; data = data[8:] {
		count += countWord(data)
	}
	for _, value := range data {
		count += bits.OnesCount8(value)
	}
	return count
}

func runBitPos(c *Context) error {
	bit, err := ParseInt(c.Args[2])
	if err != nil {
		return err
	}
	if bit&^1 != 0 {
		return Error("ERR The bit argument must be 1 or 0.")
	}
	selected, err := parseBitRange(c.Args[3:])
	if err != nil {
		return err
	}
	record, err := c.LookupTyped(c.Args[1], keyspace.TypeString)
	if err != nil {
		return err
	}
	firstBit, limitBit := selected.resolve(record.Count)
	position, skipped := int64(-1), byte(bit-1)
	// Without an explicit end, the string counts as padded with zeros.
	if hasEnd := len(c.Args) > 4; bit == 0 && (!record.Exists() || !hasEnd && firstBit < limitBit) {
		position = limitBit
	}
	c.visitBitRange(&record, firstBit, limitBit, skipped, func(offset int64, part []byte) bool {
		index := countLeadingBytes(part, skipped)
		if index < len(part) {
			position = 8*(offset+int64(index)) + int64(bits.LeadingZeros8(part[index]^skipped))
		}
		return index == len(part)
	})
	c.Reply.WriteInt(position)
	return nil
}

func countLeadingBytes(data []byte, value byte) (count int) {
	word := uint64(value) * 0x0101_0101_0101_0101
	for len(data)-count >= 8 && binary.LittleEndian.Uint64(data[count:]) == word {
		count += 8
	}
	for count < len(data) && data[count] == value {
		count++
	}
	return count
}

// bitOperations combine operand into result; both have the same length.
var bitOperations = map[string]func(result, operand []byte){
	"xor": func(result, operand []byte) { subtle.XORBytes(result, result, operand) },
	"and": func(result, operand []byte) { combineWords(result, operand, func(a, b uint64) uint64 { return a & b }) },
	"or":  func(result, operand []byte) { combineWords(result, operand, func(a, b uint64) uint64 { return a | b }) },
	"not": func(result, operand []byte) { combineWords(result, operand, func(_, b uint64) uint64 { return ^b }) },
}

func combineWords(result, operand []byte, combine func(first, second uint64) uint64) {
	for ; len(result) >= 8 && len(operand) >= 8; result, operand = result[8:], operand[8:] {
		binary.LittleEndian.PutUint64(result, combine(binary.LittleEndian.Uint64(result), binary.LittleEndian.Uint64(operand)))
	}
	for index := range result {
		result[index] = byte(combine(uint64(result[index]), uint64(operand[index])))
	}
}

func runBitOp(c *Context) error {
	var combine func(result, operand []byte)
	for name, operation := range bitOperations {
		if IsKeyword(c.Args[1], name) {
			combine = operation
		}
	}
	keys, isUnary := c.Args[3:], IsKeyword(c.Args[1], "not")
	if combine == nil {
		return ErrSyntax
	}
	if isUnary && len(keys) != 1 {
		return Error("ERR BITOP NOT must be called with a single source key.")
	}
	var length int64
	const sourceBytes = 512
	c.Txn.ChargeScratch(sourceBytes * len(keys))
	sources := make([]keyspace.StringReader, len(keys))
	for index, key := range keys {
		record, err := c.LookupTyped(key, keyspace.TypeString)
		if err != nil {
			return err
		}
		c.Txn.ChargeScratch(keyspace.EstimateReaderBytes(&record))
		record.Payload = bytes.Clone(record.Payload) // it must outlive a partial commit
		sources[index], length = keyspace.NewStringReader(&record, 0, record.Count), max(length, record.Count)
	}
	destination := c.Lookup(c.Args[2])
	if c.Reply.WriteInt(length); length == 0 {
		c.Delete(&destination)
		return nil
	}
	destination.ExpireAtMillis = 0
	operand := make([]byte, min(length, keyspace.ChunkBytes))
	return c.BuildString(&destination, length, c.GetPartialCommitFunc(), func(result []byte) {
		if sources[0].ReadChunk(c.Txn, result); isUnary {
			combine(result, result)
		}
		for index := 1; index < len(sources); index++ {
			c.CountSteps(stepsPerChunk)
			sources[index].ReadChunk(c.Txn, operand[:len(result)])
			combine(result, operand[:len(result)])
		}
	})
}
