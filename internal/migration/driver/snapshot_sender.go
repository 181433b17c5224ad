package driver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// A follower learns of the commit of BeginExport shortly after the leader.
	exportRecordTimeout      = time.Second
	exportRecordPollInterval = 2 * time.Millisecond
	senderCheckInterval      = 500 * time.Millisecond
)

// sendSnapshot makes a replica of the source transfer the snapshot. It ends with its caller.
const sendSnapshot = transport.Method[snapshotRequest, api.Empty]("export.snapshot")

type snapshotRequest struct {
	exportRequest
	SecondarySender string `json:"assistant,omitempty"`
}

// listFollowers describes the other replicas. Only a leader knows their activity and lag.
func (d *Driver) listFollowers() (followers []protocol.Follower) {
	status := d.shard.GetReplica().GetStatus()
	for _, member := range status.Members {
		if member.Address != d.config.Endpoint.GetAddress() {
			if member.IsLogOnly {
				member.MatchIndex = 0 // Its store has none of the entries.
			}
			followers = append(followers, protocol.Follower{
				Address: member.Address, IsVoter: member.IsVoter, IsActive: member.IsActive, Lag: status.CommitIndex - min(status.CommitIndex, member.MatchIndex),
				IsDegraded: member.IsDegraded,
			})
		}
	}
	return followers
}

func (x *export) transferFromChosenReplica(ctx context.Context, attempt int) error {
	d, spec, estimatedBytes := x.driver, x.spec, x.estimatedBytes
	followers := d.listFollowers()
	if recipients := x.recipients.Load(); recipients != nil {
		for index := range followers {
			followers[index].IsNearChain = slices.ContainsFunc((*recipients)[1:], func(address string) bool { return d.getZone(address) == d.getZone(followers[index].Address) })
		}
	}
	d.mutex.Lock()
	follower := protocol.ChooseSender(followers, d.transferCounts, spec, attempt, estimatedBytes)
	d.transferCounts[follower]++
	secondarySender := protocol.ChooseSecondarySender(followers, d.transferCounts, spec, attempt, estimatedBytes)
	d.mutex.Unlock()
	defer func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.transferCounts[follower]--
	}()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go x.watchSnapshotLimit(ctx, follower)
	if follower == "" {
		return d.transferSnapshot(ctx, spec, estimatedBytes, "")
	}
	request := snapshotRequest{exportRequest{spec.Source, spec.ID}, secondarySender}
	go func() { cancel(d.waitForDegradedSender(ctx, follower, secondarySender)) }()
	if _, err := sendSnapshot.Call(ctx, d.config.Endpoint, follower, request); err != nil {
		return fmt.Errorf("send the snapshot from %s: %w", follower, cmp.Or(context.Cause(ctx), err))
	}
	return nil
}

// waitForDegradedSender returns an error once one of senders is degraded, or ctx has ended. The next attempt continues at the key cursor.
func (d *Driver) waitForDegradedSender(ctx context.Context, senders ...string) error {
	for clock.Sleep(ctx, senderCheckInterval) == nil {
		for _, follower := range d.listFollowers() {
			if follower.IsDegraded && slices.Contains(senders, follower.Address) {
				return fmt.Errorf("the sender %s is degraded", follower.Address)
			}
		}
	}
	return ctx.Err()
}

func (d *Driver) serveSendSnapshot(ctx context.Context, request snapshotRequest) (api.Empty, error) {
	return api.Empty{}, d.runExportTask(ctx, request.exportRequest, func(ctx context.Context, spec *api.MigrationSpec) error {
		return d.transferSnapshot(ctx, spec, d.shard.Store().EstimateBytes(spec.Slots), request.SecondarySender)
	})
}

// runExportTask is runTask for a task that needs this replica to have applied the start of an export.
func (d *Driver) runExportTask(ctx context.Context, request exportRequest, task func(context.Context, *api.MigrationSpec) error) error {
	if err := d.checkShard(request.Source); err != nil {
		return err
	}
	return d.runTask(ctx, func(ctx context.Context) error {
		for deadline := time.Now().Add(exportRecordTimeout); time.Now().Before(deadline); {
			if record, isRecorded := d.getExport(request.ID); isRecorded {
				return task(ctx, record.Spec)
			}
			if err := clock.Sleep(ctx, exportRecordPollInterval); err != nil {
				return err
			}
		}
		return fmt.Errorf("the replica has not applied the start of migration %d", request.ID)
	})
}
