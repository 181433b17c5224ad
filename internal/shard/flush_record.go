package shard

import (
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

// maxFlushInterval is the longest time between the flushes of two shards that count as one flush of the cluster.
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
}

// flushReport describes the last flush of a shard. Age is negative if there was none.
type flushReport struct {
	Age   time.Duration `json:"age"`
	Slots slot.Set      `json:"slots"`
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
	// The clock of an earlier leader may have been ahead.
	return flushReport{max(0, time.Since(record.FlushedAt)), record.Slots}, nil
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
	if err := x.leader.commitFlushRecord(flushRecord{now, flushed}); err != nil {
		return missed, outcome.NewUnknown(outcome.Interrupted).WithDetailf("the flush was not recorded: %v", err)
	}
	since := now.Add(-maxFlushInterval)
	if previous := s.history.completeFlushAt.Load(); previous != nil && previous.After(since) {
		since = *previous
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
			if err != nil || report.Age >= 0 && report.Age < time.Since(since) {
				*unflushedByPeer[peer] = slot.NewFullSet().Subtract(report.Slots)
			}
		}
		if unflushedByPeer[peer].Contains(id) {
			missed.Add(id)
		}
	}
	if reportCount := s.history.recordMissedSlots(missed); hasFlushedOwnedSlots && (missed.IsEmpty() || reportCount == maxMissedSlotReports) {
		s.history.completeFlushAt.Store(&now)
	}
	return missed, nil
}
