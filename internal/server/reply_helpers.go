package server

import (
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// field is a pair of a map reply. Its value is a string, a []string or an int64.
type field struct {
	name  string
	value any
}

func writeFields(output *resp.Writer, fields []field) {
	output.WriteMapHeader(len(fields))
	for _, item := range fields {
		output.WriteBulkString(item.name)
		switch value := item.value.(type) {
		case string:
			output.WriteBulkString(value)
		case []string:
			writeStrings(output, value)
		default:
			output.WriteInt(value.(int64))
		}
	}
}

func writeStrings(output *resp.Writer, values []string) {
	output.WriteArrayHeader(len(values))
	for _, value := range values {
		output.WriteBulkString(value)
	}
}

func isAnyKeyword(argument []byte, keywords ...string) bool {
	return slices.ContainsFunc(keywords, func(keyword string) bool { return command.IsKeyword(argument, keyword) })
}

func replyOK(c *client, _ [][]byte) error {
	c.batch.output.WriteOK()
	return nil
}
