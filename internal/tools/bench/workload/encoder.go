package workload

import (
	"fmt"
	"strconv"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// Encoder collects the commands of one pipeline, and holds the scratch space of one connection.
type Encoder struct {
	resp.Writer
	scratch      []byte
	cursor       replyCursor
	commandCount int
	payloadBytes int
}

// beginCommand starts a command with argumentCount arguments after its name.
func (e *Encoder) beginCommand(name string, argumentCount int) {
	e.commandCount++
	e.WriteArrayHeader(1 + argumentCount)
	e.WriteBulkString(name)
}

// beginKeyCommand starts a command whose first argument is a key, and which has moreCount arguments after it.
func (e *Encoder) beginKeyCommand(name string, records *population, record uint32, suffix string, moreCount int) {
	e.beginCommand(name, 1+moreCount)
	e.writeKey(records, record, suffix)
}

func (e *Encoder) writeKey(records *population, record uint32, suffix string) {
	e.scratch = records.appendKey(e.scratch[:0], record, suffix)
	e.WriteBulk(e.scratch)
}

func (e *Encoder) writeValue(identity uint64, write startState, size, zeroBytes int) {
	e.scratch = append(appendValue(e.scratch[:0], identity, write, size), make([]byte, zeroBytes)...)
	e.payloadBytes += len(e.scratch)
	e.WriteBulk(e.scratch)
}

func (e *Encoder) writeStrings(arguments ...string) {
	for _, argument := range arguments {
		e.WriteBulkString(argument)
	}
}

// replyCursor reads RESP2 tokens. After its first error it returns zero values.
type replyCursor struct {
	data []byte
	err  error
	// expected is scratch space for the bytes that a reply is compared with.
	expected []byte
}

func (c *replyCursor) fail(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, arguments...)
	}
}

// skipNull consumes the next token if it is null.
func (c *replyCursor) skipNull() bool {
	if len(c.data) < len("$-1\r\n") || c.data[1] != '-' || c.data[0] != '$' && c.data[0] != '*' {
		return false
	}
	c.readToken(resp.KindNull)
	return true
}

func (c *replyCursor) readToken(expected resp.Kind) resp.Token {
	if c.err != nil {
		return resp.Token{}
	}
	token, consumed, err := resp.ParseToken(c.data)
	if err != nil || token.Kind != expected {
		c.fail("expected a reply of type %q, got %.60q", expected, c.data)
		return resp.Token{}
	}
	c.data = c.data[consumed:]
	return token
}

func (c *replyCursor) readBulk() []byte   { return c.readToken(resp.KindBulk).Bytes }
func (c *replyCursor) readInteger() int64 { return c.readToken(resp.KindInteger).Integer }
func (c *replyCursor) readLength() int    { return int(c.readToken(resp.KindArray).Integer) }

func (c *replyCursor) readBulkInteger() int64 { return c.parseInteger(c.readBulk()) }

func (c *replyCursor) parseInteger(text []byte) int64 {
	value, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		c.fail("expected an integer, got %.60q", text)
	}
	return value
}

func (c *replyCursor) expectStatus(expected string) {
	if status := c.readToken(resp.KindSimple).Bytes; string(status) != expected {
		c.fail("expected status %s, got %.60q", expected, status)
	}
}

func (c *replyCursor) expectInteger(expected int64) {
	if value := c.readInteger(); value != expected {
		c.fail("expected the integer %d, got %d", expected, value)
	}
}

func (c *replyCursor) expectLength(expected int) {
	if length := c.readLength(); length != expected {
		c.fail("expected %d elements, got %d", expected, length)
	}
}

// expectQueued consumes the replies to MULTI and to commandCount queued commands.
func (c *replyCursor) expectQueued(commandCount int) {
	c.expectStatus("OK")
	for range commandCount {
		c.expectStatus("QUEUED")
	}
}
