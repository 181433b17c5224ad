// Package controllerclient connects a node to the controller. It registers the node, keeps its routing map
// current, reports on its replica, and opens that replica as the map says. It destroys a replica only
// with the consent of its Raft group. A node that has joined once restarts and serves without any controller.
package controllerclient

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/controller/addresslist"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/node/controllerclient/broadcast"
	"github.com/slotkv/slotkv/internal/node/controllerclient/session"
	"github.com/slotkv/slotkv/internal/node/usagemeter"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// identityCheckTimeout bounds the delay of a restart by silent controllers.
	identityCheckTimeout = 300 * time.Millisecond
	callTimeout          = 5 * time.Second
)

// Config configures an agent.
type Config struct {
	// Directory exists and is locked by the caller.
	Directory string
	// Endpoint is served and closed by the caller. The agent sets its cluster ID.
	Endpoint    *transport.Endpoint
	Controllers *addresslist.List
	ClusterName string
	// Shard is the shard that a new node asks to join, or nil for a spare.
	Shard *api.ShardID
	// IsSpareIfFormed is that of api.RegisterRequest.
	IsSpareIfFormed bool
	View            *topology.View
	Host            Host
	Logger          *slog.Logger
	// DiskReserveBytes is that of replica.Config.
	DiskReserveBytes int64
	// DescribeProcess is safe for concurrent use.
	DescribeProcess func() api.ProcessReport
	// CountClientBytes is the argument of usagemeter.New.
	CountClientBytes func() int64
}

// Host holds at most one replica. The agent never calls its methods concurrently, and leaves the
// replica open when Run returns.
type Host interface {
	// OpenShard opens or creates the replica. group names its Raft group.
	OpenShard(group string, assignment api.Assignment) (Shard, Replica, error)
	// DestroyShard closes the replica if it is open, and deletes its data if there is any.
	DestroyShard() error
}

// Replica is the Raft member of an open Shard. See replica.Replica for its methods.
type Replica interface {
	GetStatus() replica.Status
	GetLeader() (peerAddress string, term uint64)
	FindGroupID() (uint64, error)
	SetPeers(peerAddresses []string)
	SetMembers(ctx context.Context, peerAddresses []string) error
	WaitUntilMembershipApplied(ctx context.Context) error
	TransferLeadership(ctx context.Context, peerAddress string) error
	SetSuccessor(peerAddress string)
	TrustDisk(acceptsTornLog bool) bool
}

// Shard is an open replica. Its methods are safe for concurrent use.
type Shard interface {
	// IsLeader reports whether the replica serves requests.
	IsLeader() bool
	GetOwnedSlots() slot.Set
	GetCatalog() catalog.Catalog
	CollectLoad() api.LoadSample
	EstimateBytes(slots slot.Set) int64
	// ConfirmLeadership succeeds if a quorum has acknowledged this leader after the call began.
	ConfirmLeadership(ctx context.Context) error
	// PrepareFollowers waits, for a limited time, until the follower at peerAddress or else each is warm.
	PrepareFollowers(ctx context.Context, peerAddress string)
	// ListLastLogHolders returns those of leaving of which the archive needs one.
	ListLastLogHolders(ctx context.Context, leaving []string) []string
	GetOwnership() Ownership
	// IsFenced reports whether a restore has fenced the slot. It may read from the disk.
	IsFenced(id slot.ID) bool
	// CountRestoreSteps increases whenever this replica may have fenced a slot as the leader.
	CountRestoreSteps() uint64
}

// Ownership is the replicated ownership state of a shard. Only a leader can change it.
type Ownership interface {
	GetHighestEpoch() api.Epoch
	BuildOwnershipReport() api.OwnershipReport
	IsRetired() bool
	RetireShard(ctx context.Context) error
	NeedsRepair(owners []api.Ownership) bool
	ListLostHandoffs() []api.Epoch
	RepairOwnership(ctx context.Context, in protocol.RepairInput) (protocol.RepairPlan, error)
	ListImports() []api.MigrationSpec
	DiscardOrphanedImport(ctx context.Context, spec api.MigrationSpec) error
	DiscardImport(ctx context.Context, spec api.MigrationSpec) error
}

type agent struct {
	config      Config
	controllers *transport.Group
	// clusterID is identity.ClusterID for all goroutines. It is constant after join.
	clusterID string
	// identity is used by one goroutine at a time: Run, then followAssignment.
	identity identity
	// retiredShards is identity.RetiredShards for the other goroutines.
	retiredShards atomic.Pointer[[]api.ShardID]
	// retiredGroupIDs is identity.RetiredGroupIDs for the other goroutines.
	retiredGroupIDs atomic.Pointer[[]uint64]
	// newestVersion is the highest map version that the controller's leader has named. The agent
	// acts on no older map.
	newestVersion atomic.Uint64
	sessions      *session.Pool
	elections     *broadcast.Service
	isRegistered  atomic.Bool
	// isLeaderReachable is true while heartbeats reach the controller's leader.
	isLeaderReachable atomic.Bool
	// outage is nil before the first failure and after each success. outageBegun wakes updateMapDuringOutages.
	outage      atomic.Pointer[outage]
	outageBegun chan struct{}
	// linkWarning is the result of checkLeaderLink, or nil.
	linkWarning atomic.Pointer[string]
	// deferralCheck is the result of the last attempt of reconcileMembers, or nil.
	deferralCheck atomic.Pointer[deferralCheck]
	// reportDue asks for a heartbeat ahead of its schedule.
	reportDue chan struct{}
	// repairDue wakes repairOwnership.
	repairDue chan struct{}
	load      loadTracker
	usage     *usagemeter.Meter
	// fences is the result of the last scan, and fenceScanDue asks for one ahead of its schedule.
	fences       atomic.Pointer[fenceReport]
	fenceScanDue chan struct{}

	// shardMutex is held for reading while the replica is in use, so that it is not destroyed.
	shardMutex sync.RWMutex
	shard      *openShard
}

type openShard struct {
	Shard
	replica    Replica
	assignment api.Assignment
}

func (s *openShard) GetReplica() Replica { return s.replica }

// Run manages the node until ctx ends. An error means that the node must not run.
func Run(ctx context.Context, config Config) error {
	if len(config.Controllers.GetAddresses()) == 0 {
		return errors.New("the list of controllers is empty")
	}
	a := &agent{config: config, controllers: config.Controllers.GetGroup(), reportDue: make(chan struct{}, 1), outageBegun: make(chan struct{}, 1)}
	a.repairDue = make(chan struct{}, 1)
	a.usage = usagemeter.New(config.View.GetSelf().GetMachine(), config.CountClientBytes)
	a.fenceScanDue = make(chan struct{}, 1)
	a.fences.Store(new(fenceReport))
	a.elections = broadcast.NewService(config.Endpoint, config.View)
	isRegistered, err := a.join(ctx)
	a.isRegistered.Store(isRegistered)
	a.sessions = session.NewPool(session.Config{
		Endpoint: config.Endpoint, Controllers: config.Controllers, View: config.View, Logger: config.Logger,
		ClusterID: a.clusterID, OnAnswer: a.receiveAnswer, RequestHeartbeat: a.requestReport,
	})
	if err == nil {
		member := health.Member{Endpoint: config.Endpoint, GetStatus: a.getReplicaStatus, DescribeProcess: config.DescribeProcess}
		api.GetMemberHealth.Handle(config.Endpoint, func(ctx context.Context, request api.HealthRequest) (api.MemberHealth, error) {
			described, err := member.DescribeHealth(ctx, request)
			a.deferralCheck.Load().describeLogHolder(&described)
			return described, err
		})
		api.GetDirectStatus.Handle(config.Endpoint, a.getDirectStatus)
		api.TrustDisks.Handle(config.Endpoint, a.trustDisks)
		api.TrustOwnDisk.Handle(config.Endpoint, a.trustOwnDisk)
		api.Echo.Handle(config.Endpoint, func(_ context.Context, text string) (string, error) { return text, nil })
		api.GetRoute.Handle(config.Endpoint, a.getRoute)
		api.GetShardLoad.Handle(config.Endpoint, a.getLoad)
		api.GetFollowerLoad.Handle(config.Endpoint, a.getFollowerLoad)
		api.YieldLeadership.Handle(config.Endpoint, a.yieldLeadership)
		api.DesignateSuccessor.Handle(config.Endpoint, a.designateSuccessor)
		api.ConfirmRelease.Handle(config.Endpoint, a.confirmRelease)
		api.IsGroupRetired.Handle(config.Endpoint, a.isGroupRetired)
		api.GetNodeReport.Handle(config.Endpoint, a.buildNodeReport)
		api.RecoverControllers.Handle(config.Endpoint, a.recoverControllers)
		group, groupContext := errgroup.WithContext(ctx)
		for _, task := range []func(context.Context) error{
			a.sessions.Run, a.persistMap, a.updateMapDuringOutages, a.followAssignment, a.reconcileMembers, a.discardAbandonedImports, a.watchRestoreFences, a.repairOwnership, a.holdOutdatedSlots,
			a.sendHeartbeats, a.elections.Run, a.checkLeaderLink, a.usage.RunProbes,
		} {
			group.Go(func() error { return task(groupContext) })
		}
		err = group.Wait()
		if ctx.Err() != nil && config.DescribeProcess().IsStopping {
			a.announceStop()
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// join establishes the node's cluster. A new node waits for the controller; a restarted one opens
// its replica unless the controller objects at once.
func (a *agent) join(ctx context.Context) (isRegistered bool, err error) {
	if err := a.loadIdentity(); err != nil {
		return false, err
	}
	a.publishRetirements()
	if a.identity.ClusterID == "" {
		a.config.Logger.Info("registering with the controller", "controllers", a.config.Controllers.GetAddresses())
		if a.identity.ClusterID, err = a.register(ctx); err != nil {
			return false, err
		}
		a.setClusterID()
		return true, a.saveIdentity()
	}
	a.setClusterID()
	if err := a.checkClusterID(ctx); err != nil && !a.mayControllersAdopt(ctx) {
		return false, err
	}
	a.loadMap()
	return false, a.applyIdentity()
}

func (a *agent) setClusterID() {
	a.clusterID = a.identity.ClusterID
	a.config.Endpoint.SetClusterID(a.clusterID)
}

// checkClusterID fails if a majority of the controllers belongs to another cluster. The endpoint
// makes the comparison.
func (a *agent) checkClusterID(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, identityCheckTimeout)
	defer cancel()
	if err := api.CheckClusterID(ctx, a.config.Endpoint, a.config.Controllers.GetAddresses()); err != nil {
		return a.describeRefusal(err)
	}
	return nil
}

func (a *agent) register(ctx context.Context) (clusterID string, err error) {
	request := api.RegisterRequest{NodeIdentity: a.config.View.GetSelf().NodeIdentity, Shard: a.config.Shard, MapVersion: a.config.View.GetVersion()}
	request.Process, request.IsSpareIfFormed = a.config.DescribeProcess().ProcessIdentity, a.config.IsSpareIfFormed
	registration, err := api.RegisterNode.CallLeader(ctx, a.controllers, request)
	if transport.HasCode(err, transport.CodeWrongCluster) && a.mayControllersAdopt(ctx) {
		return "", fmt.Errorf("the controllers do not know cluster %s; if they have lost their directories, run 'slotkv recover-controllers'", a.clusterID)
	}
	if err != nil {
		return "", a.describeRefusal(err)
	}
	a.raiseNewestVersion(registration.MapVersion)
	return registration.ClusterID, nil
}

func (a *agent) describeRefusal(err error) error {
	return fmt.Errorf("the node with data directory %s cannot join: %w", a.config.Directory, err)
}

// useShard runs use on the open replica, and reports whether there is one.
func (a *agent) useShard(use func(*openShard)) (isOpen bool) {
	a.shardMutex.RLock()
	defer a.shardMutex.RUnlock()
	if a.shard != nil {
		use(a.shard)
	}
	return a.shard != nil
}

func (a *agent) getReplicaStatus() (status replica.Status) {
	a.useShard(func(shard *openShard) { status = shard.GetReplica().GetStatus() })
	return status
}

// isMapCurrent reports whether the map is as new as the controller's last word.
func (a *agent) isMapCurrent() bool { return a.config.View.GetVersion() >= a.newestVersion.Load() }

func (a *agent) raiseNewestVersion(version uint64) {
	for known := a.newestVersion.Load(); known < version && !a.newestVersion.CompareAndSwap(known, version); {
		known = a.newestVersion.Load()
	}
}

func (a *agent) requestReport() { concurrent.Signal(a.reportDue) }

// sleepWithJitter waits between half and one and a half times duration, which keeps the nodes of a
// machine from waking together. It returns false if ctx ends first.
func sleepWithJitter(ctx context.Context, duration time.Duration) bool {
	return clock.Sleep(ctx, duration/2+rand.N(duration)) == nil
}
