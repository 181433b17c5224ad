package snapshotservice

import (
	"context"
	"errors"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
)

// startFlow paces a job by the clients of this machine and of the leader's, whose commits a follower's work delays.
func (s *Service) startFlow(ctx context.Context) *transfer.Flow {
	leader, _ := s.shard.GetReplica().GetLeader()
	return transfer.StartFlow(ctx, pacing.MaxRate, s.newRateSource(leader))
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
		flow := s.startFlow(ctx)
		paceChunk := func(recordBytes int) error {
			j.addProgress(recordBytes)
			return flow.WaitToSend(ctx, recordBytes)
		}
		reportPart := func(part api.BackupPart) {
			j.updateStatus(func(status *api.BackupJobStatus) { status.Parts = append(status.Parts, part) })
		}
		err = archive.NewWriter(ctx, store, request, paceChunk, reportPart).WriteSnapshot(p.snapshot)
	})
	return errors.Join(pinErr, err)
}
