package keyspace

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

// Effects name a large value by its version, and do not say why they were written. So a transaction can describe itself
// in events, which it writes to the slot's event record. Only the readers of the log use that record.
//
//	events = (name key fieldCount:uvarint field*)*   (each string follows its length as a uvarint)

// The names of the events that no command determines. All others are those of Redis's keyspace notifications.
const (
	EventDelete        = "del"
	EventExpired       = "expired"
	EventFieldsExpired = "hexpired"
	EventRestore       = "restore"
	// EventChange replaces the events of a transaction that has too many, or that was prepared without any.
	EventChange = "change"
	// EventFlush has no key, and means that the slot is empty.
	EventFlush = "flushall"
	// EventReload has no key, and means that any key of the slot may have changed.
	EventReload = "reload"
	// EventOverflow has no key, and precedes the events that replace those of a transaction with too many. Users do not see it.
	EventOverflow = "overflow"
)

const (
	// maxEventBytes bounds the memory of a script's events, and maxFieldBytes the fields of one event.
	maxEventBytes = 4 << 20
	maxFieldBytes = 64 << 10
)

var eventKey = []byte{eventPrefix}

// Event is one change of a key or of its slot.
type Event struct {
	Name string
	Key  []byte
	// Fields are the fields or members that the command names. If there are none, any may have changed.
	Fields [][]byte
}

// HasKey reports false for an event of the whole slot.
func (e *Event) HasKey() bool {
	return e.Name != EventFlush && e.Name != EventReload && e.Name != EventOverflow
}

// KeyWrite is a change of a key that has no event yet.
type KeyWrite struct {
	Key       []byte
	IsDeleted bool
	// isHidden marks a ONCE token.
	isHidden bool
}

type eventBuffer struct {
	unnamed []KeyWrite
	encoded []byte
}

type eventPosition struct{ unnamedCount, encodedBytes int }

func (b *eventBuffer) getPosition() eventPosition {
	return eventPosition{len(b.unnamed), len(b.encoded)}
}

func (b *eventBuffer) truncate(position eventPosition) {
	b.unnamed, b.encoded = b.unnamed[:min(position.unnamedCount, len(b.unnamed))], b.encoded[:min(position.encodedBytes, len(b.encoded))]
}

func (b *eventBuffer) reset() {
	if b.truncate(eventPosition{}); cap(b.encoded) > maxRetainedBufferBytes || cap(b.unnamed) > maxRetainedBufferBytes/32 {
		*b = eventBuffer{}
	}
}

// recordWrite follows addModifiedKey.
func (t *Transaction) recordWrite() {
	if t.RecordsEvents {
		t.events.unnamed = append(t.events.unnamed, KeyWrite{Key: t.ModifiedKeys[len(t.ModifiedKeys)-1]})
	}
}

// describeLastWrite takes the type that has been stored or deleted.
func (t *Transaction) describeLastWrite(valueType Type, isDeleted bool) {
	if count := len(t.events.unnamed); count > 0 {
		t.events.unnamed[count-1].IsDeleted, t.events.unnamed[count-1].isHidden = isDeleted, valueType == TypeOnceToken
	}
}

// nameLastExpiration takes EventExpired or EventFieldsExpired.
func (t *Transaction) nameLastExpiration(name string) {
	t.NameWrites(max(len(t.events.unnamed)-1, 0), func(write KeyWrite) {
		if t.AddEvent(Event{Name: name, Key: write.Key}); write.IsDeleted && name == EventFieldsExpired {
			t.AddEvent(Event{Name: EventDelete, Key: write.Key})
		}
	})
}

// CountUnnamedWrites returns the argument of NameWrites for the writes from now on.
func (t *Transaction) CountUnnamedWrites() int { return len(t.events.unnamed) }

// NameWrites passes the writes from index first on to addEvents. Consecutive writes of one key count as the last of them.
func (t *Transaction) NameWrites(first int, addEvents func(KeyWrite)) {
	first = min(first, len(t.events.unnamed))
	writes := t.events.unnamed[first:]
	for i, write := range writes {
		if !write.isHidden && (i+1 == len(writes) || !bytes.Equal(write.Key, writes[i+1].Key)) {
			addEvents(write)
		}
	}
	t.events.unnamed = t.events.unnamed[:first]
}

// AddEvent copies event. A rollback removes it.
func (t *Transaction) AddEvent(event Event) {
	if t.SelectsEvent != nil {
		event.Fields = nil // Only notifications read selected events.
	}
	if t.RecordsEvents && len(t.events.encoded) <= maxEventBytes && (t.SelectsEvent == nil || t.SelectsEvent(event.Name)) {
		t.events.encoded = appendEvent(t.events.encoded, event)
	}
}

func appendEvent(encoded []byte, event Event) []byte {
	fieldBytes := 0
	for _, field := range event.Fields {
		fieldBytes += len(field) + 1
	}
	if fieldBytes > maxFieldBytes {
		event.Fields = nil
	}
	encoded = append(binary.AppendUvarint(encoded, uint64(len(event.Name))), event.Name...)
	encoded = append(binary.AppendUvarint(encoded, uint64(len(event.Key))), event.Key...)
	encoded = binary.AppendUvarint(encoded, uint64(len(event.Fields)))
	for _, field := range event.Fields {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(field))), field...)
	}
	return encoded
}

// FinishEvents follows the last write before a Commit, and returns the events since the previous one for IterateEvents.
func (t *Transaction) FinishEvents() (encoded []byte) {
	t.NameWrites(0, func(write KeyWrite) { // Only a restore writes keys without a command.
		if write.IsDeleted {
			t.AddEvent(Event{Name: EventDelete, Key: write.Key})
		} else {
			t.AddEvent(Event{Name: EventRestore, Key: write.Key})
		}
	})
	if len(t.events.encoded) > maxEventBytes {
		t.events.encoded = appendEvent(t.events.encoded[:0], Event{Name: EventOverflow})
		for _, key := range cloneDistinctKeys(t.ModifiedKeys) {
			t.events.encoded = appendEvent(t.events.encoded, Event{Name: EventChange, Key: key})
		}
	}
	return t.events.encoded
}

// WriteEvents adds FinishEvents to the effects. It never fails the transaction.
func (t *Transaction) WriteEvents() {
	encoded := t.FinishEvents()
	if len(encoded) == 0 {
		return
	}
	defer t.attachMeter(t.detachMeter())
	if len(t.Txn.GetEffects())+len(encoded) > MaxEffectBytes {
		encoded = appendEvent(appendEvent(nil, Event{Name: EventOverflow}), Event{Name: EventReload})
	}
	t.Txn.Put(eventKey, encoded)
}

// DeleteEventRecord removes the last events from the store, because they may name deleted keys and members.
func (t *Transaction) DeleteEventRecord() {
	if _, exists := t.Txn.Get(eventKey); exists && !t.IsRestoring() {
		t.Txn.Delete(eventKey)
	}
}

// writeMissingEvents covers the effects of a part that was prepared before RecordsEvents was set.
func (t *Transaction) writeMissingEvents(prepared effects.Effects) {
	for operation := range prepared.IterateOperations() {
		if !t.RecordsEvents || IsEventKey(operation.Key) {
			return
		}
	}
	for _, key := range t.ModifiedKeys {
		t.AddEvent(Event{Name: EventChange, Key: key})
	}
	t.WriteEvents()
}

// IsEventKey reports whether a put of a storage key holds the events of its transaction.
func IsEventKey(storageKey []byte) bool { return len(storageKey) == 1 && storageKey[0] == eventPrefix }

// IterateEvents yields events that alias encoded. After malformed bytes it yields EventReload and ends.
func IterateEvents(encoded []byte) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		rest, isValid := encoded, true
		cutNumber := func() (number uint64) {
			if isValid {
				number, rest, isValid = splitUvarint(rest)
			}
			if isValid = isValid && number <= uint64(len(rest)); !isValid {
				return 0
			}
			return number
		}
		cutString := func() (text []byte) {
			length := cutNumber()
			text, rest = rest[:length], rest[length:]
			return text
		}
		for len(rest) > 0 && isValid {
			event := Event{Name: string(cutString()), Key: cutString()}
			for range cutNumber() {
				event.Fields = append(event.Fields, cutString())
			}
			if !isValid {
				event = Event{Name: EventReload}
			}
			if !yield(event) {
				return
			}
		}
	}
}
