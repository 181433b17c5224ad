package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
)

// maxElementCount bounds the topics or messages of a payload, each of which can need 40 times its encoded size.
const maxElementCount = 1 << 20

// MaxForwardedPositionCount bounds the positions that one request of ModeForward completes.
const MaxForwardedPositionCount = 1024

var errElementCount = fmt.Errorf("the number of topics or messages exceeds the limit of %d", maxElementCount)

// CountFields returns at least the number of topics or messages that the decoding of payload allocates.
func CountFields(payload []byte) (count int) {
	for fields := (fieldReader{rest: payload}); fields.readField(); {
		count++
	}
	return count
}

// Poll is the payload of ModePoll.
type Poll struct {
	// Cursor is the position in the slot's message log after which to read. 0 stands for its end.
	Cursor uint64
	// FilterNumber names one of the router's sets of topics, which the leader caches.
	FilterNumber uint64
	// Topics holds each topic that has changed between BaseVersion and Version of the set. Version 0 is empty.
	BaseVersion, Version uint64
	Topics               []TopicCount
	// The next fields accompany BaseVersion 0. IsRenewal means that a leader has had the set before.
	IsRenewal bool
	// Predecessor is the router that has handed its connections to this one.
	Predecessor RouterID
	// SeenEnds are the ends of the log on which the positions of the subscriptions are based. Only a poll without BaseVersion has them.
	SeenEnds []LogEnd
}

// LogEnd holds the LogEnd and LogEndMillis of a MessageBatch.
type LogEnd struct{ Position, AppendedMillis uint64 }

// TopicCount is a topic with the number of its clients.
type TopicCount struct {
	Topic
	SubscriberCount int
	// AdoptedCount clients have left Poll.Predecessor, whose SubscriberCount still includes them.
	AdoptedCount int
}

// IsRemoval reports whether the set no longer has the topic.
func (c TopicCount) IsRemoval() bool { return c.SubscriberCount == 0 && c.AdoptedCount == 0 }

// AppendPayload appends the encoded poll.
func (p *Poll) AppendPayload(buffer []byte) []byte {
	buffer = appendUint(appendUint(buffer, 1, p.Cursor), 2, p.FilterNumber)
	buffer = appendUint(appendUint(buffer, 3, p.BaseVersion), 4, p.Version)
	if buffer = appendBool(buffer, 7, p.IsRenewal); p.Predecessor != (RouterID{}) {
		buffer = appendBytes(buffer, 8, p.Predecessor[:])
	}
	for _, end := range p.SeenEnds {
		buffer = appendNested(buffer, 9, appendUint(appendUint(nil, 1, end.Position), 2, end.AppendedMillis))
	}
	for _, topic := range p.Topics {
		var scratch [128]byte
		fields := appendUint(topic.appendFields(scratch[:0]), 3, uint64(topic.SubscriberCount))
		buffer = appendNested(buffer, 5, appendUint(fields, 4, uint64(topic.AdoptedCount)))
	}
	return buffer
}

// Decode replaces p by the poll in payload.
func (p *Poll) Decode(payload []byte) error {
	*p = Poll{}
	fields := fieldReader{rest: payload}
	for fields.readField() {
		switch fields.number {
		case 1:
			p.Cursor = fields.getUint64()
		case 2:
			p.FilterNumber = fields.getUint64()
		case 3:
			p.BaseVersion = fields.getUint64()
		case 4:
			p.Version = fields.getUint64()
		case 5:
			var topic TopicCount
			nested := fieldReader{rest: fields.getBytes()}
			for nested.readField() {
				switch topic.decodeField(&nested); nested.number {
				case 3:
					topic.SubscriberCount = nested.getInt()
				case 4:
					topic.AdoptedCount = nested.getInt()
				}
			}
			fields.recordError(nested.err)
			if p.Topics = append(p.Topics, topic); len(p.Topics) > maxElementCount {
				return errElementCount
			}
		case 7:
			p.IsRenewal = fields.getBool()
		case 8:
			copy(p.Predecessor[:], fields.getBytes())
		case 9:
			if p.SeenEnds = append(p.SeenEnds, decodeLogEnd(&fields)); len(p.SeenEnds) > maxElementCount {
				return errElementCount
			}
		}
	}
	return fields.getError("poll")
}

func decodeLogEnd(fields *fieldReader) (end LogEnd) {
	nested := fieldReader{rest: fields.getBytes()}
	for nested.readField() {
		switch nested.number {
		case 1:
			end.Position = nested.getUint64()
		case 2:
			end.AppendedMillis = nested.getUint64()
		}
	}
	fields.recordError(nested.err)
	return end
}

// LogMessage is a record of the message log of Slot.
type LogMessage struct {
	// Slot is set only in ModeForward.
	Slot slot.ID
	// Position, like each cursor, is the ID of an outbound message in ModeForward.
	Position         uint64
	Kind             TopicKind
	Channel, Payload []byte
	// IsLost replaces a Payload that is too large for ClusterChannelSlot.
	IsLost bool
}

// AppendField appends the message to an encoded MessageBatch.
func (m *LogMessage) AppendField(buffer []byte) []byte {
	return append(m.AppendFieldHeader(buffer), m.Payload...)
}

// AppendFieldHeader is AppendField without the final Payload.
func (m *LogMessage) AppendFieldHeader(buffer []byte) []byte {
	var scratch [128]byte
	header := appendUint(appendUint(appendUint(scratch[:0], 1, uint64(m.Slot)), 2, m.Position), 3, uint64(m.Kind))
	header = appendLength(appendBytes(appendBool(header, 6, m.IsLost), 4, m.Channel), 5, len(m.Payload))
	return append(appendLength(buffer, 1, len(header)+len(m.Payload)), header...)
}

func (m *LogMessage) decodeFields(encoded []byte) error {
	fields := fieldReader{rest: encoded}
	for fields.readField() {
		switch fields.number {
		case 1:
			m.Slot = fields.getSlot()
		case 2:
			m.Position = fields.getUint64()
		case 3:
			m.Kind = TopicKind(fields.getBounded(uint64(ClusterChannel)))
		case 4:
			m.Channel = fields.getBytes()
		case 5:
			m.Payload = fields.getBytes()
		case 6:
			m.IsLost = fields.getBool()
		}
	}
	return fields.err
}

// TopicError is a topic that a filter does not have, or whose messages the log has dropped.
type TopicError struct {
	Topic
	Err outcome.Error
}

// MessageBatch is the result of the modes that read or write a message log, and the payload of ModeForward.
type MessageBatch struct {
	// Messages holds all that were asked for up to Cursor, in the order of the log.
	Messages []LogMessage
	Cursor   uint64
	// The next fields are for ModePoll. The log holds the positions in (LogStart, LogEnd].
	LogStart, LogEnd uint64
	// LogEndMillis identifies the message at LogEnd. HasDiverged is set if the log lacks one of Poll.SeenEnds.
	LogEndMillis uint64
	HasDiverged  bool
	// Refused lists the topics of the poll that the filter lacks. Lost lists those that may have had a message outside the log.
	Refused []TopicError
	Lost    []Topic
	// IsFilterUnknown replaces all other fields if the leader lacks the poll's BaseVersion.
	IsFilterUnknown bool
}

// AppendPayload appends the encoded batch.
func (b *MessageBatch) AppendPayload(buffer []byte) []byte {
	for index := range b.Messages {
		buffer = b.Messages[index].AppendField(buffer)
	}
	buffer = appendUint(appendUint(appendUint(buffer, 2, b.Cursor), 3, b.LogStart), 4, b.LogEnd)
	for _, refused := range b.Refused {
		buffer = appendNested(buffer, 5, appendNested(refused.appendFields(nil), 3, refused.Err.AppendEncoded(nil)))
	}
	for _, topic := range b.Lost {
		buffer = appendNested(buffer, 6, topic.appendFields(nil))
	}
	return appendBool(appendUint(appendBool(buffer, 7, b.IsFilterUnknown), 8, b.LogEndMillis), 9, b.HasDiverged)
}

// Decode replaces b by the batch in payload, which its byte slices alias.
func (b *MessageBatch) Decode(payload []byte) error {
	*b = MessageBatch{}
	fields := fieldReader{rest: payload}
	for fields.readField() {
		switch fields.number {
		case 1:
			var message LogMessage
			fields.recordError(message.decodeFields(fields.getBytes()))
			if b.Messages = append(b.Messages, message); len(b.Messages) > maxElementCount {
				return errElementCount
			}
		case 2:
			b.Cursor = fields.getUint64()
		case 3:
			b.LogStart = fields.getUint64()
		case 4:
			b.LogEnd = fields.getUint64()
		case 5:
			b.Refused = append(b.Refused, decodeTopicError(&fields))
		case 6:
			b.Lost = append(b.Lost, decodeTopicError(&fields).Topic)
		case 7:
			b.IsFilterUnknown = fields.getBool()
		case 8:
			b.LogEndMillis = fields.getUint64()
		case 9:
			b.HasDiverged = fields.getBool()
		}
	}
	return fields.getError("message batch")
}

func decodeTopicError(fields *fieldReader) (decoded TopicError) {
	nested := fieldReader{rest: fields.getBytes()}
	for nested.readField() {
		if decoded.decodeField(&nested); nested.number == 3 {
			var err error
			decoded.Err, _, err = outcome.Decode(nested.getBytes())
			nested.recordError(err)
		}
	}
	fields.recordError(nested.err)
	return decoded
}

// outboxMarker, which starts no RESP value, and a big-endian ID precede the result of a command that has appended outbound
// messages up to that ID. They are part of the stored result, so a fence returns them too.
const (
	outboxMarker      = 0
	outboxPrefixBytes = 1 + 8
)

// AppendOutboxPrefix starts the result of a command whose last outbound message has position.
func AppendOutboxPrefix(buffer []byte, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, outboxMarker), position)
}

// CutOutboxPrefix returns position 0 for a result without the prefix.
func CutOutboxPrefix(result []byte) (position uint64, rest []byte) {
	if len(result) < outboxPrefixBytes || result[0] != outboxMarker {
		return 0, result
	}
	return binary.BigEndian.Uint64(result[1:]), result[outboxPrefixBytes:]
}
