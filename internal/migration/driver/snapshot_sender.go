package driver

import (
	"context"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// A follower learns of the commit of BeginExport shortly after the leader.
	exportRecordTimeout      = time.Second
	exportRecordPollInterval = 2 * time.Millisecond
)

// sendSnapshot makes a replica of the source transfer the snapshot. It ends with its caller.
const sendSnapshot = transport.Method[snapshotRequest, api.Empty]("export.snapshot")

type snapshotRequest struct {
	exportRequest
	Assistant string `json:"assistant,omitempty"`
}

func (m *Mover) serveRequestRate(ctx context.Context, request transfer.RateRequest) (float64, error) {
	if _, err := m.getLeader(); err != nil {
		return 0, err
	}
	return m.config.Regulator.AssignRate(ctx, request)
}

func (m *Mover) newRateSource(id api.ShardID, recordedPeers []string) transfer.RateSource {
	group := m.getPeerGroup(id, recordedPeers)
	return func(ctx context.Context, request transfer.RateRequest) (float64, error) {
		return transfer.RequestRate.CallLeader(ctx, group, request)
	}
}

// listFollowers describes the other replicas. Only a leader knows their activity and lag.
func (m *Mover) listFollowers() (followers []protocol.Follower) {
	status := m.shard.GetReplica().GetStatus()
	for _, member := range status.Members {
		if member.Address != m.config.Endpoint.GetAddress() {
			followers = append(followers, protocol.Follower{
				Address: member.Address, IsVoter: member.IsVoter, IsActive: member.IsActive, Lag: status.CommitIndex - min(status.CommitIndex, member.MatchIndex),
			})
		}
	}
	return followers
}

func (m *Mover) transferFromChosenReplica(ctx context.Context, spec *api.MigrationSpec, estimatedBytes int64, attempt int) error {
	followers := m.listFollowers()
	m.mutex.Lock()
	follower := protocol.ChooseSender(followers, m.transferCounts, spec.ID, attempt, estimatedBytes)
	m.transferCounts[follower]++
	assistant := protocol.ChooseAssistant(followers, m.transferCounts, attempt, estimatedBytes)
	m.mutex.Unlock()
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.transferCounts[follower]--
	}()
	if follower == "" {
		return m.transferSnapshot(ctx, spec, estimatedBytes, "")
	}
	request := snapshotRequest{exportRequest{spec.Source, spec.ID}, assistant}
	if _, err := sendSnapshot.Call(ctx, m.config.Endpoint, follower, request); err != nil {
		return fmt.Errorf("send the snapshot from %s: %w", follower, err)
	}
	return nil
}

func (m *Mover) serveSendSnapshot(ctx context.Context, request snapshotRequest) (api.Empty, error) {
	return api.Empty{}, m.runExportTask(ctx, request.exportRequest, func(ctx context.Context, spec *api.MigrationSpec) error {
		return m.transferSnapshot(ctx, spec, m.shard.Store().EstimateBytes(spec.Slots), request.Assistant)
	})
}

// runExportTask is runTask for a task that needs this replica to have applied the start of an export.
func (m *Mover) runExportTask(ctx context.Context, request exportRequest, task func(context.Context, *api.MigrationSpec) error) error {
	if err := m.checkShard(request.Source); err != nil {
		return err
	}
	return m.runTask(ctx, func(ctx context.Context) error {
		for deadline := time.Now().Add(exportRecordTimeout); time.Now().Before(deadline); {
			if record, isRecorded := m.getExport(request.ID); isRecorded {
				return task(ctx, record.Spec)
			}
			if err := clock.Sleep(ctx, exportRecordPollInterval); err != nil {
				return err
			}
		}
		return fmt.Errorf("the replica has not applied the start of migration %d", request.ID)
	})
}
