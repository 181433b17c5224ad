// Package driver moves slots between shards. It connects the state machines of package protocol to
// a shard's Raft log and store, to the peer shards and to the controller.
//
// Lock order: an export's mutex, then Driver.mutex. The apply goroutine takes only the latter.
package driver

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/migration/staging"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/failpoint"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
)

// The steps of this package's failpoints. The subject of each is a protocol.Kind.
const (
	// StepPropose precedes a proposal of the source's leader.
	StepPropose = "propose"
	// StepEstimate precedes an estimate of the stored bytes; its subject is protocol.KindBeginExport.
	StepEstimate = "estimate"
	// StepSend precedes a message to the destination.
	StepSend = "send"
	// StepStageRange precedes the staging of a key range by the secondary sender; its subject is protocol.KindImportChunk.
	StepStageRange = "stage-range"
	// StepReceive precedes the proposal of a message at the destination.
	StepReceive = "receive"
	// StepAcknowledge follows the commit of a message at the destination.
	StepAcknowledge = "acknowledge"
	// StepHold follows the hold of writes; its subject is protocol.KindHandoff.
	StepHold = "hold"
	// StepReport precedes the report of an outcome; its subject is protocol.KindPurge.
	StepReport = "report"
)

// Config configures a Driver.
type Config struct {
	Shard       *shard.Shard
	Endpoint    *transport.Endpoint
	View        *topology.View
	Controllers *transport.Group
	Regulator   *transfer.Regulator
	// LacksCPUTime reports whether the node's requests wait for busy processors.
	LacksCPUTime func() bool
	// InitialSlots are granted by the first leader of a new shard.
	InitialSlots slot.Set
	// Directory holds staged snapshot files.
	Directory string
	Logger    *slog.Logger
	// OnFatal stops the process and does not return. Its error wraps staging.ErrTableLost.
	OnFatal func(error)
}

// Driver is the ownership state of one replica and the driver of its migrations. It implements
// shard.OwnershipMachine.
type Driver struct {
	config   Config
	shard    *shard.Shard
	handlers transport.Registrations
	lifetime context.Context
	cancel   context.CancelFunc
	// tasks counts the goroutines that Close waits for, because they may use the store.
	tasks                sync.WaitGroup
	retainedIndex        atomic.Uint64
	archiveState         atomic.Pointer[protocol.ArchiveState]
	isArchiveLogReleased atomic.Bool
	importLimiter        *importLimiter
	space                importSpace
	inquiries            singleflight.Group

	requestWatches requestWatches
	sharedStagers  sharedStagers
	stagedParts    stagedPartTable
	staging        *staging.Area
	// snapshotFlows maps the epoch of each snapshot that this replica sends to its *transfer.Flow.
	snapshotFlows sync.Map

	mutex sync.Mutex
	state *protocol.State
	// lastScriptLoadIndex is the last entry that changed the scripts during an export. It is not
	// replicated: an exporter sends all entries that precede this process before it holds writes.
	lastScriptLoadIndex uint64
	// leader is the latest leader term, which may have ended, and exports holds its drivers.
	leader  *shard.Leader
	exports map[api.Epoch]*export
	// isRecovered is replica.Status.RepairsOwnership at the start of leader.
	isRecovered bool
	// migratingSlots is the argument of SetMigratingSlots.
	migratingSlots slot.Set
	// adoptedCatalog is the merge of the arguments of AdoptCatalog.
	adoptedCatalog catalog.Catalog
	// importEnded holds, for each live import that a request has waited for, a channel that is
	// closed at its end.
	importEnded map[api.Epoch]chan struct{}
	peerGroups  map[api.ShardID]*transport.Group
	// transferCounts holds the snapshots that each follower, or "" for this replica, is sending for it.
	transferCounts map[string]int
}

// New returns a Driver that is ready for shard.Shard.Open.
func New(config Config) *Driver {
	d := &Driver{
		transferCounts: map[string]int{},
		config:         config, shard: config.Shard, importLimiter: newImportLimiter(),
		importEnded: map[api.Epoch]chan struct{}{}, peerGroups: map[api.ShardID]*transport.Group{},
	}
	d.state = protocol.NewState(&stateStore{driver: d})
	d.lifetime, d.cancel = context.WithCancel(context.Background())
	d.sharedStagers.byEpoch = map[api.Epoch]*sharedStager{}
	d.stagedParts.reusedAt = map[string]time.Time{}
	d.space.polls.Interval = spacePollInterval
	d.requestWatches.latencies, d.requestWatches.watches = d.shard.GetRequestLatencies(), map[api.Epoch]*requestWatch{}
	d.staging = d.newStagingArea()
	d.handlers = append(d.handleMethods(), d.staging.HandleMethods()...)
	d.startTask(d.staging.RunSweeps)
	d.startTask(d.watchSourceOverload)
	failpoint.HandleMethods(config.Endpoint)
	return d
}

// Interrupt cancels all work, so that none can keep the shard open.
func (d *Driver) Interrupt() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.cancel()
}

// Close ends all work. The caller closes the shard before it, and the store after it.
func (d *Driver) Close() {
	d.handlers.Remove()
	d.Interrupt()
	d.tasks.Wait()
	d.staging.Close()
}

// startTask runs task on a goroutine that Close waits for, unless Close has begun.
func (d *Driver) startTask(task func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.lifetime.Err() == nil {
		d.tasks.Go(task)
	}
}

// runTask is startTask for a handler: it waits for task, whose context also ends at Close.
func (d *Driver) runTask(ctx context.Context, task func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.lifetime, cancel)()
	result := make(chan error, 1)
	d.startTask(func() { result <- task(ctx) })
	select {
	case err := <-result:
		return err
	case <-d.lifetime.Done():
		return context.Cause(d.lifetime)
	}
}

// getPeerGroup returns the replicas of a peer shard: those of the routing view, which follows
// replacements, and then those of the migration's record, which need no controller.
func (d *Driver) getPeerGroup(id api.ShardID, recordedPeers []string) *transport.Group {
	var peers []string
	if known, isKnown := d.config.View.GetShard(id); isKnown {
		peers = known.ListPeers()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.peerGroups[id] == nil {
		d.peerGroups[id] = d.config.Endpoint.NewGroup(nil)
	}
	d.peerGroups[id].SetAddresses(slices.Concat(peers, recordedPeers))
	return d.peerGroups[id]
}

// getLeader returns this replica's leader term, or the error that sends a caller on to the leader.
func (d *Driver) getLeader() (*shard.Leader, error) {
	if leader := d.shard.GetLeader(); leader != nil {
		return leader, nil
	}
	address, _ := d.shard.GetReplica().GetLeader()
	return nil, transport.NewNotLeaderError(address)
}

// getExport extends Changes.Index to the last change of the scripts, so that the drain includes it.
func (d *Driver) getExport(epoch api.Epoch) (protocol.Export, bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record, isRecorded := d.state.GetExport(epoch)
	record.Changes.Index = max(record.Changes.Index, d.lastScriptLoadIndex)
	return record, isRecorded
}

func (d *Driver) encodeProposal(entry protocol.Entry) []byte {
	entry.ClusterVersion = d.shard.GetReplica().GetClusterVersion()
	d.shard.GetClock().ObserveTimestamp(entry.HandoffTimestamp)
	return entry.Append(shard.AppendOwnershipHeader(nil))
}

// commitEntry proposes entry and waits for its result. After an error it may still commit.
func (d *Driver) commitEntry(ctx context.Context, entry *protocol.Entry) (protocol.Ack, error) {
	leader, err := d.getLeader()
	if err != nil {
		return protocol.Ack{}, err
	}
	result, err := leader.ProposeAndWait(ctx, d.encodeProposal(*entry))
	if err != nil {
		return protocol.Ack{}, transport.Errorf(transport.CodeUnavailable, "commit %s of epoch %d: %v", entry.Kind, entry.Epoch, err)
	}
	return result.(protocol.Ack), nil
}
