package wire

// Message is a part of a published message. A node sends each message once for all calls of ModeSubscribe on its channel that
// have had StatusListening, and completes it before it starts the next.
type Message struct {
	Channel, Chunk []byte
	IsLast         bool
}

// AppendFrame appends the part as a frame.
func (m *Message) AppendFrame(buffer []byte) []byte {
	buffer, start := beginFrame(buffer)
	buffer = appendBytes(buffer, 1, m.Channel)
	buffer = appendBool(buffer, 2, m.IsLast)
	buffer = appendBytes(buffer, 3, m.Chunk)
	return endFrame(buffer, start, FrameMessage)
}

// Decode replaces m by the part in body, which its byte slices alias.
func (m *Message) Decode(body []byte) error {
	*m = Message{}
	fields := fieldReader{rest: body}
	for fields.readField() {
		switch fields.number {
		case 1:
			m.Channel = fields.getBytes()
		case 2:
			m.IsLast = fields.getBool()
		case 3:
			m.Chunk = fields.getBytes()
		}
	}
	return fields.getError("message")
}
