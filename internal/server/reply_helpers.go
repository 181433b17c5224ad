package server

import (
	"reflect"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// field is a pair of a map reply.
type field struct {
	name  string
	value any
}

// push is the value of a push, and verbatim that of a verbatim string.
type (
	push     []any
	verbatim string
)

// writeValue encodes nil, a bulk string, an integer, an array, a map of fields, or one of the types above.
func writeValue(output *resp.Writer, value any) {
	switch value := value.(type) {
	case nil:
		output.WriteNull()
	case string:
		output.WriteBulkString(value)
	case []byte:
		output.WriteBulk(value)
	case verbatim:
		output.WriteVerbatim(string(value))
	case []any:
		writeElements(output, output.WriteArrayHeader, value)
	case []string:
		writeElements(output, output.WriteArrayHeader, value)
	case [][]byte:
		writeElements(output, output.WriteArrayHeader, value)
	case push:
		writeElements(output, output.WritePushHeader, value)
	case []field:
		writeElements(output, output.WriteMapHeader, value)
	case cumulativeCounts:
		output.WriteMapHeader(len(value))
		for _, pair := range value {
			output.WriteInt(pair[0])
			output.WriteInt(pair[1])
		}
	case field:
		output.WriteBulkString(value.name)
		writeValue(output, value.value)
	default:
		output.WriteInt(reflect.ValueOf(value).Convert(reflect.TypeFor[int64]()).Int())
	}
}

func writeElements[Element any](output *resp.Writer, writeHeader func(count int), elements []Element) {
	writeHeader(len(elements))
	for _, element := range elements {
		writeValue(output, element)
	}
}

// reply writes value as writeValue does, and returns the result of a handler.
func (c *client) reply(value any) error {
	writeValue(&c.batch.output, value)
	return nil
}

// newQuery returns the handler of a command that has no arguments and cannot fail.
func newQuery(getValue func(*client) any) handler {
	return func(c *client, _ [][]byte) error { return c.reply(getValue(c)) }
}

func isAnyKeyword(argument []byte, keywords ...string) bool {
	return slices.ContainsFunc(keywords, func(keyword string) bool { return command.IsKeyword(argument, keyword) })
}

func replyOK(c *client, _ [][]byte) error {
	c.batch.output.WriteOK()
	return nil
}
