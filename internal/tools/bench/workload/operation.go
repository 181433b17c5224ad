// Package workload generates the benchmark's operations and checks their
// replies against what the same process has written. It does no I/O.
package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// maxWatchAttempts bounds the retries of a transaction whose watched key keeps changing.
const maxWatchAttempts = 8

// Check results that are not wrong answers.
var (
	// ErrUnfinished asks for the operation to be encoded again and sent on the same connection.
	ErrUnfinished = errors.New("the operation needs another round trip")
	// ErrConflict ends a transaction that lost maxWatchAttempts races. It applied nothing.
	ErrConflict = errors.New("the watched key changed in every attempt")
)

// Source fills in the next operation, or returns false if there is none. It is safe for concurrent use.
type Source func(operation *Operation, random *rand.Rand) bool

// Kind is a type of operation. All commands of one operation address one slot.
type Kind struct {
	Name    string
	IsWrite bool
	// IsIdempotent allows a write to be sent again after an unknown outcome. Reads always are.
	IsIdempotent bool
	// UsesWatch marks an operation that owns the WATCH state of its connection until it ends.
	UsesWatch bool
	// ExtraCost is the number of further operations that a rate limit counts for a large record.
	ExtraCost int

	records *population
	// locate overrides the slot of the record.
	locate func(record uint32) slot.ID
	// begin registers the operation with its checker before the first send.
	begin   func(*Operation)
	encode  func(*Encoder, *Operation)
	check   func(*Operation, *replyCursor) error
	abandon func(operation *Operation, mayHaveApplied bool)
}

// Operation is one client request, which may consist of several commands.
type Operation struct {
	Kind *Kind
	Slot slot.ID
	// PayloadBytes is the size of the values that the last Encode wrote.
	PayloadBytes int

	record uint32
	// entropy supplies the operation's random arguments.
	entropy    uint32
	startState startState
	// itemFloor is the lowest purchase count that the operation may observe for its item.
	itemFloor uint32
	isBegun   bool
	// isWatching is true between the two round trips of a transaction, which read watchedCount in the first.
	isWatching    bool
	watchedCount  uint32
	conflictCount uint8
}

func (o *Operation) reset(kind *Kind, record, entropy uint32) {
	*o = Operation{Kind: kind, record: record, entropy: entropy}
	if kind.locate != nil {
		o.Slot = kind.locate(record)
	} else {
		o.Slot = kind.records.locate(record)
	}
}

// IsWatching reports whether the next Encode continues a transaction.
func (o *Operation) IsWatching() bool { return o.isWatching }

// MayApply reports whether the commands of the last Encode modify data.
func (o *Operation) MayApply() bool { return o.Kind.IsWrite && o.Kind.UsesWatch == o.isWatching }

// Restart prepares an operation that was not executed for another connection.
func (o *Operation) Restart() { o.isWatching = false }

// Encode appends the operation's commands and returns how many replies they get.
func (o *Operation) Encode(e *Encoder) (replyCount int) {
	// A read begins anew with each send, which makes its check stricter.
	if o.Kind.begin != nil && (!o.isBegun || !o.Kind.IsWrite) {
		o.Kind.begin(o)
	}
	o.isBegun = true
	e.commandCount, e.payloadBytes = 0, 0
	o.Kind.encode(e, o)
	o.PayloadBytes = e.payloadBytes
	return e.commandCount
}

// Check returns an error that describes a wrong answer, ErrUnfinished or
// ErrConflict. replies holds no top-level error reply.
func (o *Operation) Check(e *Encoder, replies []byte) error {
	e.cursor = replyCursor{data: replies, expected: e.cursor.expected}
	err := o.Kind.check(o, &e.cursor)
	if e.cursor.err != nil {
		err = e.cursor.err
	}
	switch {
	case err == nil, errors.Is(err, ErrUnfinished):
		return err
	case errors.Is(err, ErrConflict):
		o.Abandon(false)
		return err
	}
	// After a wrong answer the state is unknown. Assuming less avoids reporting one defect many times.
	o.Abandon(true)
	return fmt.Errorf("%s: %w", o, err)
}

// Abandon ends an operation without a valid reply.
func (o *Operation) Abandon(mayHaveApplied bool) {
	if o.isBegun && o.Kind.abandon != nil {
		o.Kind.abandon(o, mayHaveApplied)
	}
}

func (o *Operation) String() string {
	return fmt.Sprintf("%s of %s in slot %d", o.Kind.Name, o.Kind.records.appendKey(nil, o.record, ""), o.Slot)
}
