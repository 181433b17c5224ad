package changefeed

import (
	"bytes"
	"encoding/json"
	"slices"
	"unicode/utf8"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// Transaction is one line of the feed.
type Transaction struct {
	ID   string   `json:"id"`
	Time string   `json:"time"`
	Slot *slot.ID `json:"slot,omitempty"`
	// TransactionID is set for a transaction across slots.
	TransactionID string  `json:"transaction,omitempty"`
	Events        []Event `json:"events"`
}

// Event has a key and fields as text if they are UTF-8, and otherwise in Base64.
type Event struct {
	Name         string   `json:"event"`
	Key          *string  `json:"key,omitempty"`
	BinaryKey    []byte   `json:"key_base64,omitempty"`
	Fields       []string `json:"fields,omitempty"`
	BinaryFields [][]byte `json:"fields_base64,omitempty"`
}

// NewCheckpoint returns a line that only reports progress.
func NewCheckpoint(cursor Cursor) Transaction {
	return Transaction{ID: cursor.String(), Time: cursor.Timestamp.String(), Events: []Event{}}
}

// loggedTransaction holds the event records of a change.
type loggedTransaction struct {
	Position
	records       effects.Effects
	transactionID string
}

// numberTransactions takes all changes of their timestamps.
func numberTransactions(changes []changelog.Change) []loggedTransaction {
	transactions := make([]loggedTransaction, len(changes))
	for i, change := range changes {
		transactions[i] = loggedTransaction{Position: Position{change.Timestamp, change.Slot, 0}, records: change.Effects}
		if i > 0 && changes[i-1].Timestamp == change.Timestamp && changes[i-1].Slot == change.Slot {
			transactions[i].Ordinal = transactions[i-1].Ordinal + 1
		}
	}
	return transactions
}

// encodeLine returns nil if isSelected leaves no event.
func (t *loggedTransaction) encodeLine(clusterPrefix string, isSelected func(key []byte) bool) []byte {
	var events []Event
	for record := range t.records.IterateOperations() {
		if !keyspace.IsEventKey(record.Key) {
			continue
		}
		for event := range keyspace.IterateEvents(record.Value) {
			if event.Name != keyspace.EventOverflow && (!event.HasKey() || isSelected(event.Key)) {
				events = append(events, convertEvent(event))
			}
		}
	}
	if len(events) == 0 {
		return nil
	}
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	id := Cursor{t.Position, clusterPrefix}
	transaction := Transaction{ID: id.String(), Time: t.Timestamp.String(), Slot: &t.Slot, TransactionID: t.transactionID, Events: events}
	_ = encoder.Encode(transaction) // The type is encodable.
	return bytes.TrimSuffix(line.Bytes(), []byte("\n"))
}

func convertEvent(logged keyspace.Event) Event {
	event := Event{Name: logged.Name}
	if !utf8.Valid(logged.Key) {
		event.BinaryKey = logged.Key
	} else if logged.HasKey() {
		event.Key = new(string(logged.Key))
	}
	if slices.ContainsFunc(logged.Fields, func(field []byte) bool { return !utf8.Valid(field) }) {
		event.BinaryFields = logged.Fields
		return event
	}
	for _, field := range logged.Fields {
		event.Fields = append(event.Fields, string(field))
	}
	return event
}
