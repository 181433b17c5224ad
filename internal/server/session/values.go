package session

import (
	"reflect"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// Field is a pair of a map reply: a name of type string, and a value.
type Field [2]any

// Push is the value of a push.
type Push []any

// Verbatim is the value of a verbatim string.
type Verbatim string

// IntegerMap is the value of a map from integers to integers.
type IntegerMap [][2]int64

// WriteValue encodes nil, a bulk string, an integer, an array, a map of fields, or one of the types above.
func WriteValue(output *resp.Writer, value any) {
	switch value := value.(type) {
	case nil:
		output.WriteNull()
	case string:
		output.WriteBulkString(value)
	case []byte:
		output.WriteBulk(value)
	case Verbatim:
		output.WriteVerbatim(string(value))
	case []any:
		writeElements(output, output.WriteArrayHeader, value)
	case []string:
		writeElements(output, output.WriteArrayHeader, value)
	case [][]byte:
		writeElements(output, output.WriteArrayHeader, value)
	case Push:
		writeElements(output, output.WritePushHeader, value)
	case []Field:
		writeElements(output, output.WriteMapHeader, value)
	case IntegerMap:
		output.WriteMapHeader(len(value))
		for _, pair := range value {
			output.WriteInt(pair[0])
			output.WriteInt(pair[1])
		}
	case Field:
		WriteValue(output, value[0])
		WriteValue(output, value[1])
	default:
		output.WriteInt(reflect.ValueOf(value).Convert(reflect.TypeFor[int64]()).Int())
	}
}

func writeElements[Element any](output *resp.Writer, writeHeader func(count int), elements []Element) {
	writeHeader(len(elements))
	for _, element := range elements {
		WriteValue(output, element)
	}
}

// IsAnyKeyword is command.IsKeyword for several keywords.
func IsAnyKeyword(argument []byte, keywords ...string) bool {
	return slices.ContainsFunc(keywords, func(keyword string) bool { return command.IsKeyword(argument, keyword) })
}
