package command

import (
	"bytes"
	"math"
	"math/bits"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

func init() {
	const inOperations = "O(N) in the number of operations"
	RegisterGroup("bitmap",
		&Command{Name: "bitfield", Arity: -2, Flags: Write, Keys: FirstKey, Handler: newBitFieldHandler(true), Complexity: inOperations},
		&Command{Name: "bitfield_ro", Arity: -2, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: newBitFieldHandler(false), Complexity: inOperations},
	)
}

type overflowPolicy uint8

const (
	overflowWraps overflowPolicy = iota
	overflowSaturates
	overflowFails
)

type bitFieldOperation struct {
	isWrite     bool
	isIncrement bool
	isSigned    bool
	width       int
	offset      int64
	operand     int64
	policy      overflowPolicy
}

func parseBitFieldOperations(args [][]byte) (operations []bitFieldOperation, err error) {
	for policy := overflowWraps; len(args) > 0; {
		operation := bitFieldOperation{policy: policy, isIncrement: IsKeyword(args[0], "incrby")}
		operation.isWrite = operation.isIncrement || IsKeyword(args[0], "set")
		switch {
		case IsKeyword(args[0], "overflow") && len(args) >= 2:
			if policy, err = parseKeyword[overflowPolicy](args[1], Error("ERR Invalid OVERFLOW type specified"), "wrap", "sat", "fail"); err != nil {
				return nil, err
			}
			args = args[2:]
			continue
		case IsKeyword(args[0], "get") && len(args) >= 3:
			err, args = operation.parseField(args[1], args[2]), args[3:]
		case operation.isWrite && len(args) >= 4:
			if err = operation.parseField(args[1], args[2]); err == nil {
				operation.operand, err = ParseInt(args[3])
			}
			args = args[4:]
		default:
			err = ErrSyntax
		}
		if err != nil {
			return nil, err
		}
		operations = append(operations, operation)
	}
	return operations, nil
}

func (o *bitFieldOperation) parseField(encoding, offset []byte) (err error) {
	const errEncoding = Error("ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.")
	if len(encoding) == 0 || encoding[0] != 'i' && encoding[0] != 'u' {
		return errEncoding
	}
	o.isSigned = encoding[0] == 'i'
	width, err := ParseIntAtLeast(encoding[1:], 1, errEncoding)
	if err != nil || width > 64 || width == 64 && !o.isSigned {
		return errEncoding
	}
	o.width = int(width)
	unitBits := int64(1)
	if index, isIndex := bytes.CutPrefix(offset, []byte("#")); isIndex {
		offset, unitBits = index, width
	}
	o.offset, err = parseBitOffset(offset, unitBits)
	return err
}

// interpret returns the value of the low bits of raw.
func (o *bitFieldOperation) interpret(raw uint64) int64 {
	shift := 64 - o.width
	if o.isSigned {
		return int64(raw<<shift) >> shift
	}
	return int64(raw << shift >> shift)
}

// computeValue returns the field's new value, unless the overflow policy refuses it.
func (o *bitFieldOperation) computeValue(oldValue int64) (newValue int64, isAccepted bool) {
	if !o.isIncrement {
		oldValue = 0
	}
	// The exact sum has 65 bits; its top bit is the sign.
	sum, carry := bits.Add64(uint64(oldValue), uint64(o.operand), 0)
	isNegative := (uint64(oldValue)>>63+uint64(o.operand)>>63+carry)&1 == 1
	newValue = o.interpret(sum)
	if newValue == int64(sum) && newValue < 0 == isNegative || o.policy == overflowWraps {
		return newValue, true
	}
	minimum, maximum := int64(0), int64(uint64(math.MaxUint64)>>(64-o.width))
	if o.isSigned {
		minimum = math.MinInt64 >> (64 - o.width)
		maximum = ^minimum
	}
	// Valkey reads the operand of an unsigned SET as unsigned.
	if isNegative && (o.isSigned || o.isIncrement) {
		return minimum, o.policy == overflowSaturates
	}
	return maximum, o.policy == overflowSaturates
}

func newBitFieldHandler(allowsWrites bool) func(*Context) error {
	return func(c *Context) error {
		operations, err := parseBitFieldOperations(c.Args[2:])
		if err != nil {
			return err
		}
		var requiredLength int64
		for _, operation := range operations {
			if operation.isWrite {
				requiredLength = max(requiredLength, (operation.offset+int64(operation.width)+7)/8)
			}
		}
		if requiredLength > 0 && !allowsWrites {
			return Error("ERR BITFIELD_RO only supports the GET subcommand")
		}
		record, err := c.LookupTyped(c.Args[1], keyspace.TypeString)
		if err != nil {
			return err
		}
		if requiredLength > record.Count {
			c.WriteStringRange(&record, requiredLength, nil)
		}
		c.Reply.WriteArrayHeader(len(operations))
		compactor := c.NewCommandCompactor()
		for index := range operations {
			c.applyBitFieldOperation(&record, &operations[index])
			err = compactor.CompactWrites()
			if err != nil {
				return err
			}
		}
		return nil
	}
}

func (c *Context) applyBitFieldOperation(record *keyspace.Record, operation *bitFieldOperation) {
	value := operation.interpret(c.readBits(record, operation.offset, operation.width))
	if operation.isWrite {
		newValue, isAccepted := operation.computeValue(value)
		if !isAccepted {
			c.Reply.WriteNull()
			return
		}
		if c.writeBits(record, operation.offset, operation.width, uint64(newValue)); operation.isIncrement {
			value = newValue
		}
	}
	c.Reply.WriteInt(value)
}
