// Package twophase holds the messages and the rules of a slot for transactions across slots. It has no I/O and no clock.
// docs/design/transactions.md describes the protocol, and spec/transaction.pml models it.
package twophase

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/vmihailenco/msgpack/v5"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// MaxSlotCount bounds the slots of one transaction.
const MaxSlotCount = 1024

// Kind selects what a Step does in its slot. Its values are part of the wire format.
type Kind uint8

const (
	// Prepare runs a part, and stores its effects and locks in place of applying them.
	Prepare Kind = iota + 1
	// Decide runs the last part, and commits it together with the decision, unless the transaction has been aborted.
	Decide
	// Check runs the last part and discards its effects.
	Check
	// Read runs a part without writes, and notes its tags in the leader's memory. A later write to one invalidates the read.
	Read
	// LockingRead is Read, except that later writes wait.
	LockingRead
	// Reserve is Check, except that it locks its tags exclusively in the leader's memory, until the next step of the part.
	Reserve

	// Validate ends a read or a reservation, and has the status Aborted if that was invalidated.
	Validate
	// Commit applies a prepared part, and Abort discards it. Both do nothing if there is none.
	Commit
	Abort
	// Query returns the decision, after it has stored an abort if there was none.
	Query
	// Forget deletes the decision.
	Forget
)

// HasCommands reports whether a step of kind k runs a part. The other kinds are idempotent, and wait for no other transaction.
func (k Kind) HasCommands() bool { return k <= Reserve }

// AcquiresLock reports whether other requests wait for the part after a step of kind k.
func (k Kind) AcquiresLock() bool { return k == Prepare || k == LockingRead || k == Reserve }

// IsWrite reports whether a step of kind k may store a record.
func (k Kind) IsWrite() bool { return k != Read && k != LockingRead && k != Reserve && k != Validate }

// UsesOnlyDecisions reports whether the step neither reads nor writes keys or parts.
func (k Kind) UsesOnlyDecisions() bool { return k == Query || k == Forget }

// Validity holds the Unix milliseconds at which parts would have had the same results: from their run
// to the first expiry of anything that they have read. An EndMillis of 0 means never.
type Validity struct{ StartMillis, EndMillis int64 }

// Intersect returns the times that are in both v and other.
func (v Validity) Intersect(other Validity) Validity {
	if v.EndMillis == 0 || other.EndMillis != 0 && other.EndMillis < v.EndMillis {
		v.EndMillis = other.EndMillis
	}
	return Validity{max(v.StartMillis, other.StartMillis), v.EndMillis}
}

// IsEmpty reports whether the parts share no instant.
func (v Validity) IsEmpty() bool { return v.EndMillis != 0 && v.EndMillis < v.StartMillis }

// Step is one message of a transaction to one slot.
type Step struct {
	_msgpack struct{} `msgpack:",as_array"` //nolint:unused // It selects the encoding.
	Kind     Kind
	ID       keyspace.TransactionID
	// Priority is lower for an older transaction. All its attempts have the same.
	Priority uint64
	// After is the clock of the steps that have caused this one, which commits above it.
	After hlc.Timestamp
	// PreparedAt is the lowest of the parts in Decide, and that of the part in Validate and Query.
	PreparedAt hlc.Timestamp

	// AtMillis, if set, is an earlier time at which the part runs, provided that it has had a reservation since then.
	AtMillis int64
	// AvoidsQueue makes Prepare prefer the status Contended to a wait behind other waiters.
	AvoidsQueue bool
	// IsProbe makes Query store no abort. Its status Aborted then only means that there is no commit yet.
	IsProbe bool
	// Participants are for Decide, and Validity is the intersection of theirs.
	Participants []slot.ID
	Validity     Validity

	// IsCommand marks the part of a single command, to which required watches do not apply.
	IsCommand bool
	// ConflictsOnZero turns the reply 0 of the part's one command into the status Conflict.
	ConflictsOnZero bool
	// Fingerprint, if set, is that of the whole transaction. The part then starts with its ONCE. In Decide, the reply
	// to store follows its commands, with placeholders for those at CommandIndexes.
	Fingerprint    []byte
	CommandIndexes []int
}

// Encode returns the wire form of s.
func (s *Step) Encode() []byte {
	encoded, err := msgpack.Marshal(s)
	if err != nil {
		panic(err) // Every field has an encoding.
	}
	return encoded
}

// Decode replaces s by the result of Encode.
func (s *Step) Decode(encoded []byte) error {
	*s = Step{}
	err := msgpack.Unmarshal(encoded, s)
	isOutOfRange := func(id slot.ID) bool { return id >= slot.Count }
	switch {
	case err != nil:
		return fmt.Errorf("decode the step of a transaction: %w", err)
	case s.Kind < Prepare || s.Kind > Forget:
		return fmt.Errorf("the step of a transaction has the unknown kind %d", s.Kind)
	case len(s.Participants) > MaxSlotCount:
		return fmt.Errorf("the step of a transaction has %d participants, which exceeds the limit of %d", len(s.Participants), MaxSlotCount)
	case slices.ContainsFunc(s.Participants, isOutOfRange):
		return errors.New("the step of a transaction names a slot that is out of range")
	default:
		return nil
	}
}

// Status is the result of a step whose commands have not failed. With any value but Done, the part has had no effect.
type Status uint8

const (
	// Done also answers the Query of a committed transaction.
	Done Status = iota
	// Conflict means that a watched key may have changed, or lacks its required watch.
	Conflict
	// Replayed means that the ONCE token exists, and that the reply is its stored one.
	Replayed
	// Aborted means that this attempt cannot commit, and that another may.
	Aborted
	// Contended answers Step.AvoidsQueue.
	Contended
)

// Trailer ends the result of a step. It follows the reply of the part, and the commands that publish its messages,
// each with the index of its queued command as an additional first argument.
// All three are one result, so that a fence returns them together.
type Trailer struct {
	// The leading zero keeps a result without a reply from resembling a RESP error.
	_                byte
	Status           Status
	PreparedAt       hlc.Timestamp
	PublicationBytes uint32
	Validity         Validity
}

// Encode returns the wire form of t.
func (t *Trailer) Encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, t) // The type has a fixed size.
	return encoded
}

// Result is the decoded result of a step.
type Result struct {
	Trailer
	Reply, Publications []byte
}

// DecodeResult returns a result that aliases payload.
func DecodeResult(payload []byte) (result Result, _ error) {
	trailerOffset := len(payload) - binary.Size(&result.Trailer)
	if trailerOffset < 0 {
		return result, fmt.Errorf("the result of a step has only %d bytes", len(payload))
	}
	_, _ = binary.Decode(payload[trailerOffset:], binary.BigEndian, &result.Trailer) // The length is exact.
	replyBytes := trailerOffset - int(result.PublicationBytes)
	if replyBytes < 0 || result.Status > Contended {
		return result, fmt.Errorf("the result of a step has status %d and %d bytes of publications", result.Status, result.PublicationBytes)
	}
	result.Reply, result.Publications = payload[:replyBytes], payload[replyBytes:trailerOffset]
	return result, nil
}
