package driver

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/migration/staging"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// restoreEpochBase plus a log index is the staging.ImportID.Epoch of a restore whose slot was cleared by that index.
const restoreEpochBase api.Epoch = 1 << 62

// RestoreStager writes the batches of one restore job as staged tables. It is not safe for concurrent use.
type RestoreStager struct {
	driver *Driver
	flow   *transfer.Flow
	epoch  api.Epoch
	route  protocol.SnapshotRoute
}

// NewRestoreStager must follow the clearing of the job's slots.
func (d *Driver) NewRestoreStager(flow *transfer.Flow) *RestoreStager {
	return &RestoreStager{
		driver: d, flow: flow, epoch: restoreEpochBase + api.Epoch(d.shard.GetReplica().GetStatus().CommitIndex),
		route: protocol.SnapshotRoute{EstimatedBytes: protocol.MinStagedBytes, Leader: d.config.Endpoint.GetAddress()},
	}
}

// CommitTable reports whether consecutive batches of slot id, which all fit a table, have been applied as one.
// Otherwise the caller writes them through the log, which skips those that have applied.
func (s *RestoreStager) CommitTable(ctx context.Context, id slot.ID, batches []keyspace.RestoreBatch) (isCommitted bool) {
	d := s.driver
	restored := protocol.RestoredBatches{RestoreID: batches[0].RestoreID, FirstSequence: batches[0].Sequence, Count: uint64(len(batches))}
	s.route.Followers = d.listFollowers()
	chain := s.route.ChooseChain(time.Now())
	if chain == nil || !d.shard.GetReplica().GetClusterVersion().Supports(clusterversion.RestoredTables) || !d.allowsRestoreTable(id) {
		return false
	}
	runs := make([]effects.Effects, len(batches))
	for i := range batches {
		runs[i] = batches[i].Puts
	}
	part, table := staging.Part{ImportID: staging.ImportID{Epoch: s.epoch, FirstSlot: id}}, staging.Table{Name: rand.Text()}
	header := staging.Header{ImportID: part.ImportID, Name: table.Name, Destination: d.shard.ID()}
	// The leader is the sender, so the followers need not forward the table to it.
	chains := [][]string{chain[len(chain)-1:]}
	if len(chain) > 1 {
		chains = append(chains, chain[:len(chain)-1])
	}
	var err error
	if table.Digest, err = d.staging.GetTransferService().SendAlong(ctx, s.flow, chains, header, func(writer io.Writer) error {
		return d.shard.Store().WriteTable(writer, runs)
	}); err != nil {
		var unreachable string
		if link, isLinkError := errors.AsType[*transfer.LinkError](err); isLinkError {
			unreachable = link.Address
		}
		d.config.Logger.Info("cannot stage a table of a restore", "slot", id, "error", err)
		s.route.HandleFailure(time.Now(), 0, chain, unreachable)
		return false
	}
	part.Tables = []staging.Table{table}
	payload, err := part.EncodePayload()
	if err != nil {
		return false
	}
	entry := protocol.Entry{Kind: protocol.KindRestoreTable, Epoch: s.epoch, IsStaged: true, Restored: &restored, Payload: payload.Data}
	return d.commitRestoreTable(ctx, id, entry)
}

// commitRestoreTable proposes entry under the lock of slot id, if that expects its batches. So no write gets between the check and the entry.
// Apply cannot check that: the slot of a salvaged store may be ahead of the entry, and still lack the table.
func (d *Driver) commitRestoreTable(ctx context.Context, id slot.ID, entry protocol.Entry) (isCommitted bool) {
	leader, err := d.getLeader()
	if err != nil {
		return false
	}
	result, err := replica.WaitForProposal(ctx, func(done func(replica.Outcome, any)) {
		proposal, isProposed := d.encodeProposal(entry), false
		request := shard.Request{Slot: id, IsWrite: true, FreesSpace: true, AccessesWholeSlot: true, Arrival: time.Now()}
		request.Run = func(c *command.Context) error {
			if !isProposed && c.ExpectsRestoreTable(d.shard.Store(), entry.Restored.RestoreID, entry.Restored.FirstSequence) {
				isProposed = true
				leader.Propose(proposal, done)
			}
			return nil
		}
		if d.shard.Execute(&command.Context{Reply: &resp.Writer{}}, &request); !isProposed {
			done(replica.Dropped, nil)
		}
	})
	return err == nil && result.(protocol.Ack).Rejection == ""
}

func (d *Driver) allowsRestoreTable(id slot.ID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state.AllowsRestoreTable(id)
}

// applyRestoreTable reads nothing of its slot, like an entry of effects.
func (d *Driver) applyRestoreTable(entry *protocol.Entry) protocol.Ack {
	part, err := staging.DecodePart(entry)
	id, restored := part.FirstSlot, *entry.Restored
	if err != nil || !d.allowsRestoreTable(id) {
		return protocol.Ack{Rejection: "the slot's data must pass through the log"}
	}
	d.shard.Store().OrderRangeDeletes(id)
	d.staging.IngestPart(part, slot.NewSet(id), slot.Range{First: id, Last: id})
	d.shard.Store().Apply(keyspace.EncodeRestoreProgress(id, restored.RestoreID, restored.FirstSequence+restored.Count))
	return protocol.Ack{}
}

// hasRestoreEnded reports whether no further entry can ingest a table of id.
func (d *Driver) hasRestoreEnded(id staging.ImportID) bool {
	if d.shard.Store().GetAppliedIndex() < uint64(id.Epoch-restoreEpochBase) || !d.shard.Store().IsExact() || d.staging.HasMissingTables() {
		return false
	}
	restoreID, _ := keyspace.ReadRestoreProgress(d.shard.Store(), id.FirstSlot)
	return restoreID == 0
}
