package controllerclient

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// fenceScan is what a leader knows about the restore fences of its slots.
type fenceScan struct {
	term             uint64
	restoreStepCount uint64
	// unfenced slots stay so until a restore runs a step on this leader, or they leave the shard.
	unfenced slot.Set
}

// fenceReport holds the fenced slots that the leader of term has found. It is zero unless the replica leads.
type fenceReport struct {
	term  uint64
	slots slot.Set
}

// watchRestoreFences keeps a.fences current. It reads each slot once in a leader term unless a
// restore is at work, and apart from the heartbeats, which must not wait for the disk.
func (a *agent) watchRestoreFences(ctx context.Context) error {
	var scan fenceScan
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-a.fenceScanDue:
		case <-time.After(clock.AlignPeriod(api.HeartbeatInterval)):
		}
		var report fenceReport
		a.useShard(func(shard *openShard) {
			if shard.IsLeader() {
				report.slots = scan.findFencedSlots(ctx, shard)
				report.term = scan.term
			}
		})
		if ctx.Err() == nil && *a.fences.Swap(&report) != report {
			a.requestReport()
		}
	}
}

func (s *fenceScan) findFencedSlots(ctx context.Context, shard *openShard) (fenced slot.Set) {
	_, term := shard.GetReplica().GetLeader()
	stepCount, owned := shard.CountRestoreSteps(), shard.GetOwnedSlots()
	isCurrent := term == s.term && stepCount == s.restoreStepCount
	if !isCurrent {
		*s = fenceScan{term: term, restoreStepCount: stepCount}
	}
	for id := range owned.Subtract(s.unfenced).All() {
		if ctx.Err() == nil && shard.IsFenced(id) {
			fenced.Add(id)
		}
	}
	// A step is confirmed shortly before it is applied, so the first scan after it proves nothing.
	if isCurrent || stepCount == 0 {
		s.unfenced = owned.Subtract(fenced)
	}
	return fenced
}
