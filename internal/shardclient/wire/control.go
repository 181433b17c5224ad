package wire

import "fmt"

// Data continues the payload of a request or a reply.
type Data struct {
	CallID uint64
	Chunk  []byte
	// IsLast ends the payload.
	IsLast bool
	// IsAborted ends a reply that the node cannot complete, or that was cancelled. The client treats the reply as lost.
	IsAborted bool
}

// AppendFrame appends the chunk as a frame.
func (d *Data) AppendFrame(buffer []byte) []byte {
	buffer, start := beginFrame(buffer)
	buffer = appendUint(buffer, 1, d.CallID)
	buffer = appendBool(buffer, 2, d.IsLast)
	buffer = appendBool(buffer, 3, d.IsAborted)
	buffer = appendBytes(buffer, 4, d.Chunk)
	return endFrame(buffer, start, FrameData)
}

// Decode replaces d by the message in body, which Chunk aliases.
func (d *Data) Decode(body []byte) error {
	*d = Data{}
	fields := fieldReader{rest: body}
	for fields.readField() {
		switch fields.number {
		case 1:
			d.CallID = fields.getUint64()
		case 2:
			d.IsLast = fields.getBool()
		case 3:
			d.IsAborted = fields.getBool()
		case 4:
			d.Chunk = fields.getBytes()
		}
	}
	return fields.getError("data frame")
}

// Credit lets the receiver send ByteCount further bytes of a call's payload. It is ignored for a call that has ended.
// A ByteCount of 0 only acknowledges a chunk.
type Credit struct {
	CallID    uint64
	ByteCount int
}

// AppendFrame appends the credit as a frame.
func (c *Credit) AppendFrame(buffer []byte) []byte {
	buffer, start := beginFrame(buffer)
	buffer = appendUint(buffer, 1, c.CallID)
	buffer = appendUint(buffer, 2, uint64(c.ByteCount))
	return endFrame(buffer, start, FrameCredit)
}

// Decode replaces c by the message in body.
func (c *Credit) Decode(body []byte) error {
	*c = Credit{}
	fields := fieldReader{rest: body}
	for fields.readField() {
		switch fields.number {
		case 1:
			c.CallID = fields.getUint64()
		case 2:
			c.ByteCount = fields.getInt()
		}
	}
	return fields.getError("credit")
}

// Cancel asks the node to end a call soon: a wait, an incomplete payload in either direction, or a request that has not
// started. It guarantees nothing about effects; only a fence does. It is ignored for a call that has ended.
type Cancel struct{ CallID uint64 }

// AppendFrame appends the cancellation as a frame.
func (c *Cancel) AppendFrame(buffer []byte) []byte {
	buffer, start := beginFrame(buffer)
	return endFrame(appendUint(buffer, 1, c.CallID), start, FrameCancel)
}

// Decode replaces c by the message in body.
func (c *Cancel) Decode(body []byte) error {
	*c = Cancel{}
	fields := fieldReader{rest: body}
	for fields.readField() {
		if fields.number == 1 {
			c.CallID = fields.getUint64()
		}
	}
	return fields.getError("cancellation")
}

const (
	// MaxPrincipals bounds Login.Index.
	MaxPrincipals = 1024
	// MaxCredentialBytes bounds Login.Username and Login.Password together.
	MaxCredentialBytes = 16 << 10
)

// Login binds Index, from 1 to MaxPrincipals, to credentials for the requests that follow it, and replaces an earlier binding.
// It has no reply: a request gets StatusDenied if its credentials are invalid, or have become so.
type Login struct {
	Index              uint32
	Username, Password string
	// Role, if set, is the role with which the user has authenticated. While the user has another one, a ping is denied, and other requests get the lower.
	Role string
}

// AppendFrame appends the login as a frame.
func (l *Login) AppendFrame(buffer []byte) []byte {
	buffer, start := beginFrame(buffer)
	buffer = appendUint(buffer, 1, uint64(l.Index))
	buffer = appendBytes(buffer, 2, l.Username)
	buffer = appendBytes(buffer, 3, l.Password)
	buffer = appendBytes(buffer, 4, l.Role)
	return endFrame(buffer, start, FrameLogin)
}

// Decode replaces l by the message in body.
func (l *Login) Decode(body []byte) error {
	*l = Login{}
	fields := fieldReader{rest: body}
	for fields.readField() {
		switch fields.number {
		case 1:
			l.Index = uint32(fields.getBounded(MaxPrincipals))
		case 2:
			l.Username = fields.getString()
		case 3:
			l.Password = fields.getString()
		case 4:
			l.Role = fields.getString()
		}
	}
	if byteCount := len(l.Username) + len(l.Password); byteCount > MaxCredentialBytes {
		fields.recordError(fmt.Errorf("the username and the password have %d bytes, above the limit of %d", byteCount, MaxCredentialBytes))
	}
	return fields.getError("login")
}
