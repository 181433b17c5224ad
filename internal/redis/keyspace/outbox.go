package keyspace

import (
	"encoding/binary"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// A slot's outbox maps the ID of each OutboundMessage of its log to the position. IDs ascend and are derived from the time.
// So a forced recovery, which reuses positions, reuses no ID that a router has forwarded.

func encodeOutboxKey(id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{messagePrefix, 'o'}, id)
}

// addToOutbox returns the ID of the message at log.End. The caller stores log.
func (t *Transaction) addToOutbox(log *MessageLog) (id uint64) {
	log.OutboxEnd = max(log.OutboxEnd+1, uint64(t.NowMillis)*positionsPerMillisecond)
	t.Txn.Put(encodeOutboxKey(log.OutboxEnd), binary.BigEndian.AppendUint64(nil, log.End))
	return log.OutboxEnd
}

// ListOutbox returns the IDs and positions of the first maxCount outbound messages in (afterID, lastID]. It follows OpenMessageLog.
func (t *Transaction) ListOutbox(afterID, lastID uint64, maxCount int) (ids, positions []uint64) {
	if afterID >= lastID {
		return nil, nil
	}
	iterator := t.Txn.NewIterator(encodeOutboxKey(afterID+1), encodeOutboxKey(lastID+1))
	defer iterator.Close()
	for isValid := iterator.First(); isValid && len(ids) < maxCount; isValid = iterator.Next() {
		key := iterator.Key()
		ids, positions = append(ids, binary.BigEndian.Uint64(key[len(key)-8:])), append(positions, binary.BigEndian.Uint64(iterator.Value()))
	}
	return ids, positions
}

// rotateOutbox is part of rotateMessages.
func (t *Transaction) rotateOutbox(log *MessageLog) {
	if ids, _ := t.ListOutbox(log.OutboxStart, log.OutboxBoundary, maxPointDeletes+1); len(ids) > maxPointDeletes {
		t.Txn.DeleteRange(encodeOutboxKey(log.OutboxStart+1), encodeOutboxKey(log.OutboxBoundary+1))
	} else {
		for _, id := range ids {
			t.Txn.Delete(encodeOutboxKey(id))
		}
	}
	log.OutboxStart, log.OutboxBoundary = log.OutboxBoundary, log.OutboxEnd
}

// hasUnconfirmedGeneration reports whether a rotation of log could lose an OutboundMessage.
func (t *Transaction) hasUnconfirmedGeneration(log *MessageLog) bool {
	return log.OutboxBoundary > log.OutboxStart && log.OutboxBoundary > t.GetForwardedID(t.Txn.GetSlot())
}

// IsOutboxCongested reports whether the log is full, and has waited for a confirmation for MessageRetentionMillis.
func (t *Transaction) IsOutboxCongested() bool {
	log := t.OpenMessageLog()
	return log.ByteCount >= MessageRetentionBytes && t.NowMillis >= log.RotateAtMillis+MessageRetentionMillis && t.hasUnconfirmedGeneration(&log)
}

// GetForwardedID returns the ID of the last OutboundMessage of slot source that this slot has received, or 0.
// For this slot itself, it is the last one that is confirmed: the slot of the channels has received it, or a router has claimed it.
func (t *Transaction) GetForwardedID(source slot.ID) uint64 {
	t.requireTag(messageLogTag)
	return getCounter(t.Txn, encodeForwardedKey(source))
}

// SetForwardedID follows GetForwardedID.
func (t *Transaction) SetForwardedID(source slot.ID, id uint64) {
	t.putCounter(encodeForwardedKey(source), id)
}

func encodeForwardedKey(source slot.ID) []byte {
	return binary.BigEndian.AppendUint16([]byte{messagePrefix, 'f'}, uint16(source))
}
