package rdb

import (
	"fmt"
	"slices"
)

// typeModule is the type byte of the values of modules, which slotkv cannot store.
const typeModule = 7

func describeUnsupportedType(typeByte byte, version int) string {
	name := "unknown type"
	switch isValkey := version >= valkey9Version; {
	case typeByte == 6 || typeByte == typeModule:
		name = "module value"
	case slices.Contains([]byte{3, 9, 10, 12, 13, 14}, typeByte):
		name = "encoding from before Redis 7"
	case isValkey && typeByte == 23:
		name = "Valkey path hash"
	case isValkey && typeByte == 24:
		name = "Valkey set with member expiry"
	case !isValkey && (typeByte == 22 || typeByte == 23):
		name = "Redis hash with field expiry from a release candidate"
	}
	return fmt.Sprintf("%s (RDB type %d)", name, typeByte)
}

// skipUnsupportedValue reports false if the length of such a value cannot be determined.
func (in *input) skipUnsupportedValue(typeByte byte) bool {
	if typeByte == typeModule {
		in.skipModuleData()
	}
	return typeByte == typeModule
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
