// Package history records what clients sent and received, and checks it.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const formatVersion = 1

// Every account starts with InitialCoins, and every purchase costs ItemPrice.
const (
	InitialCoins = 1_000_000_000
	ItemPrice    = 10
)

// Action is what a client asked for. Each slot has one register, one lease and one account.
type Action string

// The actions.
const (
	// The register is a string. Swap is SET with GET.
	ReadRegister  Action = "read"
	WriteRegister Action = "write"
	SwapRegister  Action = "swap"
	// The lease is a string with a short TTL. It may vanish at any time, but never return.
	ReadLease  Action = "read-lease"
	WriteLease Action = "write-lease"
	// A purchase takes coins from the wallet, adds an item to the inventory and appends Value to the receipts.
	// All attempts of BuyOnce with the same Value are one purchase.
	BuyByScript      Action = "buy-script"
	BuyByTransaction Action = "buy-multi"
	BuyOnce          Action = "buy-once"
	// Audit reads the three keys of the account atomically. ListReceipts ends the history of an account.
	Audit        Action = "audit"
	ListReceipts Action = "list-receipts"
)

// Outcome classifies a reply.
type Outcome string

// The outcomes.
const (
	OK Outcome = "ok"
	// Rejected means certainly not executed: a redirect, a refusal or a failed dial.
	Rejected Outcome = "rejected"
	// Unknown is a timeout, a broken connection or UNKNOWNOUTCOME.
	Unknown Outcome = "unknown"
	// Unexpected is a reply that a correct server never sends.
	Unexpected Outcome = "unexpected"
)

// Operation is one request to one node. Times are monotonic, from the start of the history.
type Operation struct {
	Client      int     `json:"client"`
	Node        string  `json:"node"`
	Slot        slot.ID `json:"slot"`
	Action      Action  `json:"action"`
	CallNanos   int64   `json:"call"`
	ReturnNanos int64   `json:"return"`
	// Value is unique to the write.
	Value   string  `json:"value,omitempty"`
	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`

	// Observed is the string that was read, or empty for nil.
	Observed string `json:"observed,omitempty"`
	// Coins and ReceiptCount describe the account after a purchase or in an audit; ItemCount only in an audit.
	Coins        int64    `json:"coins,omitempty"`
	ReceiptCount int64    `json:"receipt_count,omitempty"`
	ItemCount    int64    `json:"item_count,omitempty"`
	Receipts     []string `json:"receipts,omitempty"`
}

// Event is a fault or a migration. Check does not use events.
type Event struct {
	Kind       string `json:"kind"`
	Detail     string `json:"detail"`
	StartNanos int64  `json:"start"`
	EndNanos   int64  `json:"end"`
}

// line is one line of the file. The first holds only the version.
type line struct {
	Version   int        `json:"version,omitempty"`
	Operation *Operation `json:"operation,omitempty"`
	Event     *Event     `json:"event,omitempty"`
}

// Writer appends to a history file. It is safe for concurrent use, and reports errors in Close.
type Writer struct {
	mutex   sync.Mutex
	file    *os.File
	buffer  *bufio.Writer
	encoder *json.Encoder
}

// Create starts a history file.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, buffer: bufio.NewWriter(file)}
	w.encoder = json.NewEncoder(w.buffer)
	w.writeLine(line{Version: formatVersion})
	return w, nil
}

func (w *Writer) writeLine(l line) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The buffer keeps the first error.
	_ = w.encoder.Encode(l)
}

// AddOperation records an operation that has ended.
func (w *Writer) AddOperation(operation Operation) { w.writeLine(line{Operation: &operation}) }

// AddEvent records an event that has ended.
func (w *Writer) AddEvent(event Event) { w.writeLine(line{Event: &event}) }

// Close flushes the file.
func (w *Writer) Close() error { return errors.Join(w.buffer.Flush(), w.file.Close()) }

// ReadOperations returns the operations of a history file.
func ReadOperations(path string) (operations []*Operation, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(bufio.NewReader(file))
	for number := 1; ; number++ {
		var l line
		switch err := decoder.Decode(&l); {
		case errors.Is(err, io.EOF) && number > 1:
			return operations, nil
		case err != nil:
			return nil, fmt.Errorf("%s:%d: %w", path, number, err)
		case number == 1 && l.Version != formatVersion:
			return nil, fmt.Errorf("history %s has version %d, expected %d", path, l.Version, formatVersion)
		case l.Operation != nil:
			operations = append(operations, l.Operation)
		}
	}
}
