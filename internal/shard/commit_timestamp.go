package shard

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// commitTimestampKey, in storage.MetadataSlot, holds the timestamp of the last entry, which the log may have discarded.
var commitTimestampKey = []byte("commit_timestamp")

// inexactIntervalsKey, in storage.MetadataSlot, holds hlc.InexactIntervals as JSON. Every release applies it like any other put.
var inexactIntervalsKey = []byte("clock_intervals")

// LogPosition is a committed entry. Its Timestamp is closed: no later write to a slot that the shard owns at Index, on
// this shard or on a later owner, commits at or below it.
type LogPosition struct {
	Index     uint64
	Timestamp hlc.Timestamp
}

type closedPosition struct {
	mutex    sync.Mutex
	position LogPosition
	// record belongs to the apply goroutine.
	record effects.Effects
	// encodedIntervals is the value of inexactIntervalsKey, so that a leader term starts while table reads stall. It belongs to the apply goroutine.
	encodedIntervals []byte
}

// GetClock returns the clock of the shard's commit timestamps. It has observed every entry that a read on this replica can see.
func (s *Shard) GetClock() *hlc.Clock { return &s.clock }

// toExpiryMillis converts a result of time.Now to the Unix time that decides expiry, which is that of most machines.
func (s *Shard) toExpiryMillis(t time.Time) int64 {
	return convertToExpiryMillis(s.clock.CorrectTime(t))
}

func (s *Shard) readExpiryMillis() int64 { return s.toExpiryMillis(time.Now()) }

// GetClosedPosition returns the last entry with a timestamp that this replica has applied, or is applying.
func (s *Shard) GetClosedPosition() LogPosition {
	s.closed.mutex.Lock()
	defer s.closed.mutex.Unlock()
	return s.closed.position
}

// AdvanceClosedPosition commits an entry without effects, so that the closed timestamp of an idle shard reaches the present.
func (l *Leader) AdvanceClosedPosition(ctx context.Context) (LogPosition, error) {
	position, err := l.ProposeAndWait(ctx, appendEntryHeader(nil, kindNone))
	if err != nil {
		return LogPosition{}, err
	}
	return position.(LogPosition), nil
}

func (s *Shard) setClosedPosition(position LogPosition) {
	s.clock.ObserveTimestamp(position.Timestamp)
	if s.clock.Source != nil {
		s.clock.Source.ObserveCommit(position.Timestamp)
	}
	s.closed.mutex.Lock()
	defer s.closed.mutex.Unlock()
	s.closed.position = position
}

// ReadInexactIntervals returns those of the applied log.
func (s *Shard) ReadInexactIntervals() hlc.InexactIntervals {
	value, _ := s.store.Get(storage.MetadataSlot, inexactIntervalsKey)
	return decodeInexactIntervals(value)
}

func decodeInexactIntervals(value []byte) (intervals hlc.InexactIntervals) {
	_ = json.Unmarshal(value, &intervals) // Only encodeInexactIntervals writes it, and an absent value leaves nil.
	return intervals
}

// observeInexactIntervals follows the apply of applied.
func (p *closedPosition) observeInexactIntervals(applied effects.Effects) {
	for group := range applied.IterateGroups() {
		if group.Slot != storage.MetadataSlot {
			continue
		}
		for operation := range group.Effects.IterateOperations() {
			if bytes.Equal(operation.Key, inexactIntervalsKey) {
				p.encodedIntervals = bytes.Clone(operation.Value)
			}
		}
	}
}

// HasInexactTimestamps reports whether this replica leads, and its next entry would be in an inexact interval.
func (s *Shard) HasInexactTimestamps() bool {
	leader := s.GetLeader()
	if leader == nil {
		return false
	}
	q := &leader.sequencer
	q.mutex.Lock()
	defer q.mutex.Unlock()
	intervals, _ := q.inexactIntervals.ObserveReading(s.clock.ReadPhysicalState(), q.lastTimestamp, s.clock.GetLatest())
	return intervals.IsOpen()
}

// encodeInexactIntervals returns the log entry that stores intervals.
func encodeInexactIntervals(intervals hlc.InexactIntervals) []byte {
	value, _ := json.Marshal(intervals) // It has only integers.
	return append(appendEntryHeader(nil, kindEffects), effects.AppendPut(nil, storage.MetadataSlot, inexactIntervalsKey, value)...)
}

// storeTimestamp adds timestamp to the entry that is being applied.
func (s *Shard) storeTimestamp(timestamp hlc.Timestamp) {
	var value [8]byte
	binary.BigEndian.PutUint64(value[:], uint64(timestamp))
	s.closed.record = effects.AppendPut(s.closed.record[:0], storage.MetadataSlot, commitTimestampKey, value[:])
	s.store.Apply(s.closed.record)
}

// loadClosedPosition runs at Open, and after a snapshot has replaced the store.
func (s *Shard) loadClosedPosition() {
	s.closed.encodedIntervals, _ = s.store.Get(storage.MetadataSlot, inexactIntervalsKey)
	if value, isFound := s.store.Get(storage.MetadataSlot, commitTimestampKey); isFound {
		s.setClosedPosition(LogPosition{s.store.GetAppliedIndex(), hlc.Timestamp(binary.BigEndian.Uint64(value))})
	}
}
