package controllerclient

import (
	"context"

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

// watchRestoreFences keeps a.fencedSlots current. It reads each slot once in a leader term unless a
// restore is at work, and apart from the heartbeats, which must not wait for the disk.
func (a *agent) watchRestoreFences(ctx context.Context) error {
	var scan fenceScan
	for clock.Sleep(ctx, clock.AlignPeriod(api.HeartbeatInterval)) == nil {
		var fenced slot.Set
		a.useShard(func(shard *openShard) {
			if shard.IsLeader() {
				fenced = scan.findFencedSlots(ctx, shard)
			}
		})
		if previous := a.fencedSlots.Swap(&fenced); *previous != fenced {
			a.requestReport()
		}
	}
	return nil
}

func (s *fenceScan) findFencedSlots(ctx context.Context, shard Shard) (fenced slot.Set) {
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
