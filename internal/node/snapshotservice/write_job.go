package snapshotservice

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
)

// newJobPacer returns a function that waits until a job may handle byteCount more bytes. The probes of
// the other replicas pass through this machine's link, which the job shares with the commits.
func (s *Service) newJobPacer(ctx context.Context) func(byteCount int) error {
	flow := s.regulator.NewFlow(transfer.FlowOptions{})
	var peers []string
	for _, member := range s.shard.GetReplica().GetStatus().Members {
		if member.IsActive && !member.IsDegraded {
			peers = append(peers, member.Address)
		}
	}
	leader, _ := s.shard.GetReplica().GetLeader()
	if !slices.Contains(peers, leader) {
		peers = append(peers, leader)
	}
	return func(byteCount int) error { return flow.WaitToSend(ctx, byteCount, peers...) }
}

func (s *Service) writeBackup(ctx context.Context, j *job, store objectstore.Store, request api.WriteBackupRequest) (err error) {
	if !archive.IsFileName(request.NamePrefix) || request.Base.Name != "" && !archive.IsFileName(request.Base.Name) {
		return fmt.Errorf("name prefix %q or base %q is not a file name", request.NamePrefix, request.Base.Name)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pinErr := s.readPinned(ctx, request.SnapshotID, func(p *pinnedSnapshot) {
		if !p.roles.Owned.ContainsAll(request.Slots) {
			err = fmt.Errorf("shard %d does not own slots %s at log index %d", request.Shard, request.Slots, request.Index)
			return
		}
		// An earlier command would label the records as those of its own release.
		if request.SupportedVersion < s.shard.GetReplica().GetClusterVersion() || !archive.HasUniqueName(request.NamePrefix) {
			err = errOutdatedCommand
			return
		}
		defer context.AfterFunc(p.pinning, cancel)()
		// The job's own idle timeout applies meanwhile.
		p.idleTimer.Stop()
		defer p.idleTimer.Reset(idleTimeout)
		waitToSend := s.newJobPacer(ctx)
		paceChunk := func(recordBytes int) error {
			j.addProgress(recordBytes)
			return waitToSend(recordBytes)
		}
		reportPart := func(part api.BackupPart) {
			j.updateStatus(func(status *api.BackupJobStatus) { status.Parts = append(status.Parts, part) })
		}
		err = archive.NewWriter(ctx, store, request, paceChunk, reportPart).WriteSnapshot(p.snapshot)
	})
	return errors.Join(pinErr, err)
}
