package backup

import (
	"context"
	"maps"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Check reads the whole backup in options.Directory, and fails if it is damaged or incomplete.
func Check(ctx context.Context, options Options) (Summary, error) {
	s, err := openSession(ctx, nil, options)
	if err != nil {
		return Summary{}, err
	}
	err = s.visitParts(ctx, "checking", slot.NewFullSet(), func(ctx context.Context, part Part, slots slot.Set, onProgress func(int)) error {
		_, err := s.checkLocally(ctx, part, slots, onProgress)
		return err
	})
	return s.summarize(), err
}

func (s *session) checkLocally(ctx context.Context, part Part, slots slot.Set, onProgress func(int)) (map[slot.ID]api.SlotTotals, error) {
	defer s.localTurns.acquire()()
	return changelog.CheckPart(ctx, s.store, part, slots, onProgress)
}

// checkPart has the shard that will load part read it.
func (r *restorer) checkPart(ctx context.Context, part Part, slots slot.Set, onProgress func(int)) (totals map[slot.ID]api.SlotTotals, err error) {
	checkLocally := func() (err error) {
		totals, err = r.checkLocally(ctx, part, slots, onProgress)
		return err
	}
	err = r.readOnShard(ctx, slots, func(address string, location *api.BackupLocation) error {
		totals = map[slot.ID]api.SlotTotals{}
		request := api.BackupJobRequest{Location: location, Check: &api.ReadBackupRequest{Part: part, Slots: slots}}
		return r.runJob(ctx, address, request, func(status api.BackupJobStatus) {
			maps.Copy(totals, status.Totals)
			onProgress(int(status.RecordBytes))
		})
	}, checkLocally)
	return totals, err
}

// readOnShard calls readOnNode for the replicas of the first owner of slots until one succeeds. readLocally decides if none does.
func (r *restorer) readOnShard(
	ctx context.Context, slots slot.Set, readOnNode func(address string, location *api.BackupLocation) error, readLocally func() error,
) error {
	owner := r.findFirstOwner(slots)
	defer r.acquireShard(owner.ID)()
	for _, replica := range r.listCheckingReplicas(owner) {
		location, err := r.probeNode(ctx, replica.ClientAddress)
		if err == nil && location == nil {
			break
		} else if err == nil && readOnNode(replica.ClientAddress, location) == nil {
			return nil
		}
		r.failedReplicas.Store(replica.ClientAddress, true)
	}
	return readLocally()
}

// listCheckingReplicas puts the replicas that have failed last, because a silent one costs a timeout for each part.
func (r *restorer) listCheckingReplicas(shard api.ShardStatus) []api.NodeStatus {
	var others, failed []api.NodeStatus
	for _, replica := range listCopyingReplicas(shard) {
		if _, hasFailed := r.failedReplicas.Load(replica.ClientAddress); hasFailed {
			failed = append(failed, replica)
		} else {
			others = append(others, replica)
		}
	}
	return append(others, failed...)
}

// visitParts runs process concurrently on each part that slots need, with those of them that need it.
// The scripts of a shard are needed by all of its slots. They finish before any slot starts, because only slots record that they are loaded.
func (s *session) visitParts(ctx context.Context, phase string, slots slot.Set, process func(context.Context, Part, slot.Set, func(recordBytes int)) error) error {
	slotsByShard := map[api.ShardID]slot.Set{}
	var totalBytes float64
	for _, part := range s.manifest.Parts {
		slotsByShard[part.Shard] = slotsByShard[part.Shard].Union(part.Slots)
		totalBytes += float64(part.RecordBytes) * float64(part.Slots.Intersect(slots).Len()) / float64(max(part.Slots.Len(), 1))
	}
	meter := newProgressMeter(phase, s.Options)
	// The total is an estimate, and a failure repeats some bytes.
	onProgress := func(recordBytes int) { meter.addProgress(float64(recordBytes)/max(totalBytes, 1), int64(recordBytes)) }
	for _, isScripts := range []bool{true, false} {
		group, ctx := errgroup.WithContext(ctx)
		s.limitConcurrency(group)
		for _, part := range s.manifest.Parts {
			selected := part.Slots.Intersect(slots)
			if isScripts && part.Replay != nil {
				selected = part.Replay.Slots.Intersect(slots)
			} else if isScripts {
				selected = slotsByShard[part.Shard].Intersect(slots)
			}
			if part.Slots.IsEmpty() == isScripts && (!selected.IsEmpty() || slots == slot.NewFullSet()) {
				group.Go(func() error { return process(ctx, part, selected, onProgress) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	meter.finish()
	return nil
}
