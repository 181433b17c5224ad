package keyspace

import (
	"encoding/binary"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// A slot's message log holds its latest published messages at consecutive positions. It is ordinary data of the slot, so
// commits, failovers and migrations keep it. It exists from the first OpenMessageLog on, and the lock of MessageLogKey guards it.

const (
	// The log has two generations. The newer one replaces the older one at either limit, so a message is retained for at least
	// MessageRetentionMillis, or until MessageRetentionBytes have followed it. Only time rotates a log with an OutboundMessage,
	// because no subscriber could learn of its loss.
	MessageRetentionMillis = 20_000
	MessageRetentionBytes  = 32 << 20

	// positionsPerMillisecond derives the first position from the time, so a log that a forced recovery has lost restarts above its old end.
	positionsPerMillisecond = 1000
	messageOverheadBytes    = 32
)

var (
	// MessageLogKey is a user key with the hash tag whose lock guards the log.
	MessageLogKey = []byte{}

	messageLogTag    = ComputeTag(MessageLogKey)
	messageHeaderKey = []byte{messagePrefix, 'h'}
)

// MessageKind is stored.
type MessageKind uint8

const (
	// ShardMessage is the kind of SPUBLISH.
	ShardMessage MessageKind = iota
	// ClusterMessage is the kind of PUBLISH in the slot of the cluster-wide channels.
	ClusterMessage
	// OutboundMessage is the kind of PUBLISH in any other slot, or in a script. A router of its User forwards it.
	OutboundMessage
)

// Message is a record of a message log.
type Message struct {
	Kind                   MessageKind
	User, Channel, Payload []byte
}

// AppendedMessage identifies a message that a transaction has appended.
type AppendedMessage struct {
	Position uint64
	Kind     MessageKind
	Channel  string
}

// MessageLog is the header of a log, which holds the positions in (Start, End]. Those up to Boundary form the older generation.
type MessageLog struct {
	Start, Boundary, End uint64
	// RotateAtMillis and ByteCount belong to the newer generation.
	RotateAtMillis, ByteCount int64
	// FilterCount tells the next leader how many sets of subscriptions it must expect.
	FilterCount int64
	// LastOutbound is the position of the last OutboundMessage, or 0.
	LastOutbound uint64
}

func (l *MessageLog) isEmpty() bool { return l.Start == l.End }

// readMessageLog takes no lock.
func (t *Transaction) readMessageLog() (log MessageLog, exists bool) {
	encoded, exists := t.Txn.Get(messageHeaderKey)
	if exists {
		if _, err := binary.Decode(encoded, binary.BigEndian, &log); err != nil {
			panic(err)
		}
	}
	return log, exists
}

func (t *Transaction) putMessageLog(log *MessageLog) {
	t.valueBuffer, _ = binary.Append(t.valueBuffer[:0], binary.BigEndian, log) // The type has a fixed size.
	t.Txn.Put(messageHeaderKey, t.valueBuffer)
}

// HasMessageLog takes no lock. Its result holds until the transaction ends, because the creation of a log locks the whole slot.
func (t *Transaction) HasMessageLog() bool {
	_, exists := t.Txn.Get(messageHeaderKey)
	return exists
}

// OpenMessageLog locks the log, and creates it if the slot has none.
func (t *Transaction) OpenMessageLog() MessageLog {
	t.requireTag(messageLogTag)
	log, exists := t.readMessageLog()
	if !exists {
		t.requireWholeSlot()
		start := uint64(t.NowMillis) * positionsPerMillisecond
		log = MessageLog{Start: start, Boundary: start, End: start}
		t.putMessageLog(&log)
	}
	return log
}

// SetFilterCount follows OpenMessageLog, whose result is log.
func (t *Transaction) SetFilterCount(log MessageLog, count int64) {
	if count != log.FilterCount {
		log.FilterCount = count
		t.putMessageLog(&log)
	}
}

// AppendMessage adds message to the log and to AppendedMessages.
func (t *Transaction) AppendMessage(message Message) {
	log := t.OpenMessageLog()
	if log.isEmpty() {
		log.RotateAtMillis = t.NowMillis + MessageRetentionMillis
		t.requestSweep(log.RotateAtMillis)
	} else if log.ByteCount >= MessageRetentionBytes && log.LastOutbound <= log.Start {
		t.rotateMessages(&log)
	}
	if log.End++; message.Kind == OutboundMessage {
		log.LastOutbound = log.End
	}
	log.ByteCount += int64(len(message.User) + len(message.Channel) + len(message.Payload) + messageOverheadBytes)
	t.putMessageLog(&log)
	t.valueBuffer = append(t.valueBuffer[:0], byte(message.Kind))
	for _, field := range [...][]byte{message.User, message.Channel} {
		t.valueBuffer = append(binary.AppendUvarint(t.valueBuffer, uint64(len(field))), field...)
	}
	t.keyBuffer = appendMessageKey(t.keyBuffer[:0], log.End)
	t.Txn.PutParts(t.keyBuffer, t.valueBuffer, message.Payload)
	t.AppendedMessages = append(t.AppendedMessages, AppendedMessage{log.End, message.Kind, string(message.Channel)})
}

// ReadMessage follows OpenMessageLog. The result is valid until the next use of the transaction.
func (t *Transaction) ReadMessage(position uint64) (message Message, exists bool) {
	t.keyBuffer = appendMessageKey(t.keyBuffer[:0], position)
	encoded, exists := t.Txn.Get(t.keyBuffer)
	if !exists {
		return message, false
	}
	message.Kind, encoded = MessageKind(encoded[0]), encoded[1:]
	for _, field := range [...]*[]byte{&message.User, &message.Channel} {
		length, lengthBytes := binary.Uvarint(encoded)
		*field, encoded = encoded[lengthBytes:][:length], encoded[lengthBytes:][length:]
	}
	message.Payload = encoded
	return message, true
}

func appendMessageKey(dst []byte, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(dst, messagePrefix, 'm'), position)
}

// rotateMessages deletes the older generation. The caller stores log.
func (t *Transaction) rotateMessages(log *MessageLog) {
	if log.Boundary-log.Start > maxPointDeletes {
		t.Txn.DeleteRange(appendMessageKey(nil, log.Start+1), appendMessageKey(nil, log.Boundary+1))
	} else {
		for position := log.Start + 1; position <= log.Boundary; position++ {
			t.Txn.Delete(appendMessageKey(t.keyBuffer[:0], position))
		}
	}
	log.Start, log.Boundary, log.RotateAtMillis, log.ByteCount = log.Boundary, log.End, t.NowMillis+MessageRetentionMillis, 0
}

// findMessageSweepTime returns when sweepMessages is due, or 0.
func (t *Transaction) findMessageSweepTime() (atMillis int64) {
	if log, _ := t.readMessageLog(); !log.isEmpty() {
		return log.RotateAtMillis
	}
	return 0
}

func (t *Transaction) sweepMessages() {
	if log := t.OpenMessageLog(); !log.isEmpty() && log.RotateAtMillis <= t.NowMillis {
		t.rotateMessages(&log)
		t.putMessageLog(&log)
	}
}

// GetForwardedPosition returns the position in slot source of the last OutboundMessage of user that this slot has received, or 0.
func (t *Transaction) GetForwardedPosition(source slot.ID, user string) uint64 {
	t.requireTag(messageLogTag)
	return getCounter(t.Txn, encodeForwardedKey(source, user))
}

// SetForwardedPosition follows GetForwardedPosition.
func (t *Transaction) SetForwardedPosition(source slot.ID, user string, position uint64) {
	t.putCounter(encodeForwardedKey(source, user), position)
}

func encodeForwardedKey(source slot.ID, user string) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{messagePrefix, 'f'}, uint16(source)), user...)
}
