package driver

import (
	"context"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// maxSenderLag is how many entries a follower may lack and still send a snapshot.
	maxSenderLag = 1000
	// A follower learns of the commit of BeginExport shortly after the leader.
	exportRecordTimeout      = time.Second
	exportRecordPollInterval = 2 * time.Millisecond
)

// sendSnapshot makes a replica of the source transfer the snapshot. It ends with its caller.
const sendSnapshot = transport.Method[exportRequest, api.Empty]("export.snapshot")

// transferFromChosenReplica prefers a follower as the sender of a large snapshot, because the leader
// serves the clients. Successive attempts and migrations rotate over the replicas.
func (m *Mover) transferFromChosenReplica(ctx context.Context, spec *api.MigrationSpec, estimatedBytes int64, attempt int) error {
	var followers []string
	status := m.shard.GetReplica().GetStatus()
	for _, member := range status.Members {
		if member.Address != m.config.Endpoint.GetAddress() && member.IsActive && member.MatchIndex+maxSenderLag >= status.CommitIndex {
			followers = append(followers, member.Address)
		}
	}
	if attempt %= len(followers) + 1; attempt == len(followers) || estimatedBytes < minStagedBytes {
		return m.transferSnapshot(ctx, spec, estimatedBytes)
	}
	follower := followers[(int(spec.ID%api.Epoch(len(followers)))+attempt)%len(followers)]
	if _, err := sendSnapshot.Call(ctx, m.config.Endpoint, follower, exportRequest{spec.Source, spec.ID}); err != nil {
		return fmt.Errorf("send the snapshot from %s: %w", follower, err)
	}
	return nil
}

func (m *Mover) serveSendSnapshot(ctx context.Context, request exportRequest) (api.Empty, error) {
	if err := m.checkShard(request.Source); err != nil {
		return api.Empty{}, err
	}
	return api.Empty{}, m.runTask(ctx, func(ctx context.Context) error {
		for deadline := time.Now().Add(exportRecordTimeout); time.Now().Before(deadline); {
			if record, isRecorded := m.getExport(request.ID); isRecorded {
				return m.transferSnapshot(ctx, record.Spec, m.shard.Store().EstimateBytes(record.Spec.Slots))
			}
			if err := clock.Sleep(ctx, exportRecordPollInterval); err != nil {
				return err
			}
		}
		return fmt.Errorf("the replica has not applied the start of migration %d", request.ID)
	})
}
