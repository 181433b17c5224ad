package shard

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// maxFlushInterval is the time within which the flushes of two shards count as one flush of the cluster. It also covers the skew of their clocks.
const maxFlushInterval = 5 * time.Minute

// maxMissedSlotReports is the number of consecutive flushes that report the same missed slots. A reply may be lost,
// but a client that stops at the first error never reaches the new owner while the reports continue.
const maxMissedSlotReports = 3

// flushRecordKey is the key of the flushRecord in storage.MetadataSlot.
const flushRecordKey = "last_flush"

// flushRecord is the replicated description of the shard's last flush.
type flushRecord struct {
	FlushedAt time.Time `json:"flushed_at"`
	Slots     slot.Set  `json:"slots"`
	// PendingSince is set while the flush may have missed slots to report. It is the time of the last complete flush, or the zero time.
	PendingSince *time.Time `json:"pending_since,omitempty"`
}

func (r flushRecord) getCompleteFlushTime() time.Time { return *cmp.Or(r.PendingSince, &r.FlushedAt) }

// flushReport describes the last flush of a shard. Age is negative if there was none.
type flushReport struct {
	Age   time.Duration `json:"age"`
	Slots slot.Set      `json:"slots"`
	// MayBeSkewed is set if Age compares the clocks of two leaders.
	MayBeSkewed bool `json:"may_be_skewed,omitempty"`
}

// mayPairWithCurrentFlush reports whether the reported flush of a peer may belong to the same flush of the cluster as the local one
// that is running. It does not if it certainly precedes the last complete local flush, or is old and belongs to that.
// storedAge is the age of that flush by its record, and exactAge is an upper bound on the clock of this replica.
func (r flushReport) mayPairWithCurrentFlush(storedAge, exactAge time.Duration) bool {
	if r.Age < 0 || !r.MayBeSkewed && r.Age >= exactAge {
		return false
	}
	return r.Age < maxFlushInterval || r.Age < storedAge-maxFlushInterval
}

const lastFlushMethod = transport.Method[api.Empty, flushReport]("shard.last_flush")

// readFlushRecord returns the zero record if there was no flush. It fails on a follower, which may lag.
func (s *Shard) readFlushRecord() (record flushRecord, err error) {
	if !s.IsLeader() || !s.followerReadLock.TryRLock() {
		return record, errLeaderTermEnded
	}
	defer s.followerReadLock.RUnlock()
	if value, isFound := s.store.Get(storage.MetadataSlot, []byte(flushRecordKey)); isFound {
		err = json.Unmarshal(value, &record)
	}
	return record, err
}

func (l *Leader) commitFlushRecord(record flushRecord) error {
	value, err := json.Marshal(record)
	if err != nil {
		return err
	}
	effects := effects.AppendPut(nil, storage.MetadataSlot, []byte(flushRecordKey), value)
	_, err = l.ProposeAndWait(l.Context(), append(appendEntryHeader(nil, kindEffects), effects...))
	return err
}

func (s *Shard) reportLastFlush(context.Context, api.Empty) (flushReport, error) {
	record, err := s.readFlushRecord()
	if err != nil || record.FlushedAt.IsZero() {
		return flushReport{Age: -1}, err
	}
	if flushedAt := s.history.lastFlushAt.Load(); flushedAt != nil && flushedAt.Equal(record.FlushedAt) {
		return flushReport{Age: time.Since(*flushedAt), Slots: record.Slots}, nil
	}
	// The clock of an earlier leader may have been ahead.
	return flushReport{Age: max(0, time.Since(record.FlushedAt)), Slots: record.Slots, MayBeSkewed: true}, nil
}

// RecordFlush implements command.Host.
func (x *execution) RecordFlush(flushed slot.Set) (missed slot.Set, err error) {
	s := x.leader.shard
	if s.config.LocateOwner == nil || x.getSlotRange() != nil {
		return missed, nil
	}
	x.prepareNetworkWait()
	now := time.Now()
	hasFlushedOwnedSlots := flushed.ContainsAll(s.GetOwnedSlots())
	record, err := s.readFlushRecord()
	completedAt := record.getCompleteFlushTime()
	if err == nil {
		err = x.leader.commitFlushRecord(flushRecord{now, flushed, &completedAt})
	}
	if err != nil {
		return missed, newFlushRecordError(err)
	}
	s.history.lastFlushAt.Store(&now)
	since, exactSince := completedAt.Add(-maxFlushInterval), time.Time{}
	if previous := s.history.completeFlushAt.Load(); previous != nil && previous.After(since) {
		since, exactSince = *previous, *previous
	}
	lost := s.history.findLostSlots(since).Union(s.ownership.FindExportedSlots(since))
	ctx, cancel := context.WithTimeout(context.Background(), 2*MaxHold)
	defer cancel()
	// unflushedByPeer holds the slots that a peer's flush in the interval has not covered.
	unflushedByPeer := map[string]*slot.Set{}
	for id := range lost.Subtract(flushed).All() {
		peer := s.config.LocateOwner(id)
		if unflushedByPeer[peer] == nil {
			unflushedByPeer[peer] = new(slot.Set)
			report, err := lastFlushMethod.Call(ctx, s.config.Endpoint, peer, api.Empty{})
			if err != nil || report.mayPairWithCurrentFlush(time.Since(completedAt), time.Since(exactSince)) {
				*unflushedByPeer[peer] = slot.NewFullSet().Subtract(report.Slots)
			}
		}
		if unflushedByPeer[peer].Contains(id) {
			missed.Add(id)
		}
	}
	missed = missed.Union(s.history.getFinalReportAfter(x.shardRequest.Arrival).Subtract(flushed))
	if reportCount := s.history.recordMissedSlots(missed, x.shardRequest.Arrival); hasFlushedOwnedSlots && (missed.IsEmpty() || reportCount == maxMissedSlotReports) {
		s.history.completeFlushAt.Store(&now)
		if err := x.leader.commitFlushRecord(flushRecord{FlushedAt: now, Slots: flushed}); err != nil {
			return missed, newFlushRecordError(err)
		}
	}
	return missed, nil
}

func newFlushRecordError(cause error) error {
	return outcome.NewUnknown(outcome.Interrupted).WithDetailf("the flush was not recorded: %v", cause)
}
