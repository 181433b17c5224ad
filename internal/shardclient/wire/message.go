package wire

// Message is a part of a published message. A node sends each message once for all calls of ModeSubscribe on its topic that
// have had StatusListening, and completes it before it starts the next.
type Message struct {
	Channel, Chunk []byte
	IsLast         bool
	Kind           TopicKind
	// Pattern names the topic if Kind is ChannelPattern.
	Pattern  []byte
	Position Position
	// CallID, if not 0, restricts a replayed message to one call, before its StatusListening.
	CallID uint64
	// NeedsForwarding marks a message that a request of Principal has committed on another slot. The router must publish it.
	NeedsForwarding bool
	Principal       uint32
}

// GetTopic returns the topic whose subscribers receive the message.
func (m *Message) GetTopic() Topic {
	if m.Kind == ChannelPattern {
		return Topic{m.Kind, string(m.Pattern)}
	}
	return Topic{m.Kind, string(m.Channel)}
}

// AppendFrame appends the part as a frame.
func (m *Message) AppendFrame(buffer []byte) []byte {
	buffer, start := beginFrame(buffer)
	buffer = appendBytes(buffer, 1, m.Channel)
	buffer = appendBool(buffer, 2, m.IsLast)
	buffer = appendBytes(buffer, 3, m.Chunk)
	buffer = appendUint(buffer, 4, uint64(m.Kind))
	buffer = appendBytes(buffer, 5, m.Pattern)
	buffer = appendUint(buffer, 6, m.CallID)
	buffer = appendBool(buffer, 7, m.NeedsForwarding)
	buffer = appendUint(buffer, 8, uint64(m.Principal))
	buffer = m.Position.appendFields(buffer)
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
		case 4:
			m.Kind = TopicKind(fields.getBounded(uint64(ChannelPattern)))
		case 5:
			m.Pattern = fields.getBytes()
		case 6:
			m.CallID = fields.getUint64()
		case 7:
			m.NeedsForwarding = fields.getBool()
		case 8:
			m.Principal = fields.getUint32()
		default:
			m.Position.decodeField(&fields)
		}
	}
	return fields.getError("message")
}
