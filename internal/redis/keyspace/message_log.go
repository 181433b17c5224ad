package keyspace

import (
	"encoding/binary"
	"slices"
)

// A slot's message log holds its latest published messages at consecutive positions. It is ordinary data of the slot, so
// commits, failovers and migrations keep it. It exists from the first OpenMessageLog on, and the lock of MessageLogKey guards it.

const (
	// The log has two generations. The newer one replaces the older one at either limit, so a message is retained for at least
	// MessageRetentionMillis, or until MessageRetentionBytes have followed it. Only time rotates a log with an OutboundMessage,
	// and only once that is confirmed, because no subscriber could learn of its loss.
	MessageRetentionMillis = 20_000
	MessageRetentionBytes  = 32 << 20

	// positionsPerMillisecond derives the first position from the time, so a log that a forced recovery has lost restarts above its old end.
	positionsPerMillisecond = 1000
	// confirmationCheckMillis separates the sweeps of a log whose rotation waits for a confirmation.
	confirmationCheckMillis = 1000
	messageOverheadBytes    = 32
	// lostMessageFlag is part of the stored kind. So is timedMessageFlag, without which a message has no AppendedMillis.
	lostMessageFlag, timedMessageFlag = 0x80, 0x40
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
	// OutboundMessage is the kind of PUBLISH in any other slot, or in a script. A router forwards it.
	OutboundMessage
)

// Message is a record of a message log.
type Message struct {
	Kind             MessageKind
	Channel, Payload []byte
	// OutboxID is set by AppendMessage for an OutboundMessage.
	OutboxID uint64
	// AppendedMillis is set by AppendMessage. It tells apart the messages to which a forced recovery gives the same position.
	AppendedMillis uint64
	// IsLost replaces a Payload that the slot cannot store. The subscribers of Channel are disconnected.
	IsLost bool
}

// AppendedMessage identifies a message that a transaction has appended.
type AppendedMessage struct {
	Position, OutboxID uint64
	Kind               MessageKind
	Channel            string
}

// MessageLog is the header of a log, which holds the positions in (Start, End]. Those up to Boundary form the older generation.
type MessageLog struct {
	Start, Boundary, End uint64
	// RotateAtMillis and ByteCount belong to the newer generation.
	RotateAtMillis, ByteCount int64
	// FilterCount tells the next leader how many sets of subscriptions it must expect.
	FilterCount int64
	// These correspond to Start, Boundary and End for the IDs of the outbound messages.
	OutboxStart, OutboxBoundary, OutboxEnd uint64
	// These are the AppendedMillis of the messages at Start, Boundary and End, or 0. A stored header may end before them.
	StartMillis, BoundaryMillis, EndMillis uint64
}

var messageHeaderBytes = binary.Size(MessageLog{})

func (l *MessageLog) isEmpty() bool { return l.Start == l.End }

// readMessageLog takes no lock.
func (t *Transaction) readMessageLog() (log MessageLog, exists bool) {
	encoded, exists := t.Txn.Get(messageHeaderKey)
	if exists {
		if missingBytes := messageHeaderBytes - len(encoded); missingBytes > 0 {
			encoded = slices.Concat(encoded, make([]byte, missingBytes))
		}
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
	} else if log.ByteCount >= MessageRetentionBytes && log.OutboxStart == log.OutboxEnd {
		t.rotateMessages(&log)
	}
	if log.End++; message.Kind == OutboundMessage {
		message.OutboxID = t.addToOutbox(&log)
	}
	log.ByteCount += int64(len(message.Channel) + len(message.Payload) + messageOverheadBytes)
	log.EndMillis = uint64(t.NowMillis)
	t.putMessageLog(&log)
	if t.valueBuffer = append(t.valueBuffer[:0], byte(message.Kind)|timedMessageFlag); message.IsLost {
		t.valueBuffer[0] |= lostMessageFlag
	}
	t.valueBuffer = binary.AppendUvarint(binary.AppendUvarint(t.valueBuffer, log.EndMillis), message.OutboxID)
	t.valueBuffer = append(binary.AppendUvarint(t.valueBuffer, uint64(len(message.Channel))), message.Channel...)
	t.keyBuffer = appendMessageKey(t.keyBuffer[:0], log.End)
	t.Txn.PutParts(t.keyBuffer, t.valueBuffer, message.Payload)
	t.AppendedMessages = append(t.AppendedMessages, AppendedMessage{log.End, message.OutboxID, message.Kind, string(message.Channel)})
}

// ReadMessage follows OpenMessageLog. The result is valid until the next use of the transaction.
func (t *Transaction) ReadMessage(position uint64) (message Message, exists bool) {
	t.keyBuffer = appendMessageKey(t.keyBuffer[:0], position)
	encoded, exists := t.Txn.Get(t.keyBuffer)
	if !exists {
		return message, false
	}
	kind, encoded := encoded[0], encoded[1:]
	message.Kind, message.IsLost = MessageKind(kind&^(lostMessageFlag|timedMessageFlag)), kind&lostMessageFlag != 0
	var channelBytes uint64
	fields := []*uint64{&message.AppendedMillis, &message.OutboxID, &channelBytes}
	if kind&timedMessageFlag == 0 {
		fields = fields[1:]
	}
	for _, field := range fields {
		value, valueBytes := binary.Uvarint(encoded)
		*field, encoded = value, encoded[valueBytes:]
	}
	message.Channel, message.Payload = encoded[:channelBytes], encoded[channelBytes:]
	return message, true
}

// HasDiverged reports whether log lacks the message that was appended at position and appendedMillis, as after a forced recovery.
// It is false for a position below log.Start. It follows OpenMessageLog.
func (t *Transaction) HasDiverged(log MessageLog, position, appendedMillis uint64) bool {
	if position <= log.Start {
		return position == log.Start && appendedMillis != log.StartMillis
	}
	message, exists := t.ReadMessage(position)
	return !exists || message.AppendedMillis != appendedMillis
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
	t.rotateOutbox(log)
	log.StartMillis, log.BoundaryMillis = log.BoundaryMillis, log.EndMillis
	log.Start, log.Boundary, log.RotateAtMillis, log.ByteCount = log.Boundary, log.End, t.NowMillis+MessageRetentionMillis, 0
}

// inspectMessageLog returns when sweepMessages is due, and the ID of the log's last outbound message. Either is 0 if there is none.
func (t *Transaction) inspectMessageLog() (sweepAtMillis int64, lastOutboxID uint64) {
	switch log, _ := t.readMessageLog(); {
	case log.isEmpty():
		return 0, 0
	case log.OutboxEnd == log.OutboxStart:
		return log.RotateAtMillis, 0
	default:
		return log.RotateAtMillis, log.OutboxEnd
	}
}

// sweepMessages rotates the log if that is due. It returns the last ID of the outbound messages that prevent it, or 0.
func (t *Transaction) sweepMessages() (overdueID uint64) {
	log := t.OpenMessageLog()
	switch {
	case log.isEmpty() || log.RotateAtMillis > t.NowMillis:
	case t.hasUnconfirmedGeneration(&log):
		return log.OutboxBoundary
	default:
		t.rotateMessages(&log)
		t.putMessageLog(&log)
	}
	return 0
}
