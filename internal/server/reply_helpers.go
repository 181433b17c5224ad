package server

import (
	"github.com/slotkv/slotkv/internal/server/session"
)

type (
	field    = session.Field
	push     = session.Push
	verbatim = session.Verbatim
)

// reply writes value as session.WriteValue does, and returns the result of a handler.
func (c *client) reply(value any) error {
	session.WriteValue(&c.batch.output, value)
	return nil
}

// newQuery returns the handler of a command that has no arguments and cannot fail.
func newQuery(getValue func(*client) any) handler {
	return func(c *client, _ [][]byte) error { return c.reply(getValue(c)) }
}

func replyOK(c *client, _ [][]byte) error {
	c.batch.output.WriteOK()
	return nil
}
