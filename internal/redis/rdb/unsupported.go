package rdb

import "fmt"

// The type bytes of the values that slotkv cannot store. Each stream version extends the one before.
const (
	typeModule   = 7
	typeStreamV1 = 15
	typeStreamV2 = 19
	typeStreamV3 = 21
	typeStreamV4 = 26
	typeStreamV5 = 27
)

func describeUnsupportedType(typeByte byte) string {
	name := "unknown type"
	switch typeByte {
	case typeStreamV1, typeStreamV2, typeStreamV3, typeStreamV4, typeStreamV5:
		name = "stream"
	case 6, typeModule:
		name = "module value"
	case 3, 9, 10, 12, 13, 14:
		name = "encoding from before Redis 7"
	case 22, 23:
		name = "Redis hash with field expiry from a release candidate"
	}
	return fmt.Sprintf("%s (RDB type %d)", name, typeByte)
}

// skipUnsupportedValue reports false if the length of such a value cannot be determined.
func (in *input) skipUnsupportedValue(typeByte byte) bool {
	switch typeByte {
	case typeStreamV1, typeStreamV2, typeStreamV3, typeStreamV4, typeStreamV5:
		in.skipStream(typeByte)
	case typeModule:
		in.skipModuleData()
	default:
		return false
	}
	return true
}

func (in *input) skipStream(typeByte byte) {
	const idBytes, timeBytes = 16, 8
	skipID := func() { in.readBytes(idBytes) }
	in.repeat(func() { in.skipString(); in.skipString() })
	in.skipLengths(3) // length and last ID
	if typeByte >= typeStreamV2 {
		in.skipLengths(5) // first ID, greatest deleted ID and entries added
	}
	in.repeat(func() { // consumer groups
		in.skipString()
		if in.skipLengths(2); typeByte >= typeStreamV2 {
			in.skipLengths(1)
		}
		in.repeat(func() { in.readBytes(idBytes + timeBytes); in.skipLengths(1) })
		in.repeat(func() { // consumers
			in.skipString()
			if in.readBytes(timeBytes); typeByte >= typeStreamV3 {
				in.readBytes(timeBytes)
			}
			in.repeat(skipID)
		})
		if typeByte >= typeStreamV5 {
			in.repeat(skipID) // entries released by XNACK
		}
	})
	if typeByte >= typeStreamV4 { // idempotent producers
		in.skipLengths(2)
		in.repeat(func() {
			in.skipString()
			in.repeat(func() { in.skipString(); in.skipLengths(2) })
		})
		in.skipLengths(2)
	}
}

// skipModuleData skips a module's ID and its tagged fields.
func (in *input) skipModuleData() {
	const end, signed, unsigned, float, double, text = 0, 1, 2, 3, 4, 5
	for in.skipLengths(1); in.err == nil; {
		switch tag := in.readLength(); tag {
		case end:
			return
		case signed, unsigned:
			in.skipLengths(1)
		case float:
			in.readBytes(4)
		case double:
			in.readBytes(8)
		default:
			in.require(tag == text)
			in.skipString()
		}
	}
}
