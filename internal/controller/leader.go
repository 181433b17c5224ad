package controller

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/controller/liveness"
	"github.com/slotkv/slotkv/internal/controller/outage"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// leader is the work of one leader term. What it keeps in memory is rebuilt from the replicated state
// and from reports, so a new leader needs nothing from its predecessor.
type leader struct {
	*controller
	// staleness is nil unless the state is known to be behind the cluster.
	staleness atomic.Pointer[staleness]
	// rebuildReasons is the set of reasons of requestRebuildOnce.
	rebuildReasons sync.Map
	// reportedShards is the set of shards whose leader has sent a heartbeat that agrees with the state.
	reportedShards sync.Map
	// laggingReplicas maps the peer address of a replica that is behind its leader to its replicaLag.
	laggingReplicas sync.Map
	// unreleasedSince maps a peer address to the first of its consecutive heartbeats for which keepsUnlistedReplica holds.
	unreleasedSince sync.Map
	// catalogExchanges shows which shards have committed the catalog.
	catalogExchanges *catalogExchanges

	leaderTerm   *replica.LeaderTerm
	startedAt    time.Time
	heartbeats   *heartbeatTable
	stalls       liveness.StallDetector
	availability outage.Availability
	observations *observationQueue
	outages      outageMonitor
	drivers      *driverTable
	onsets       onsetTable
	// controllerHealth holds the latest answers of the controllers.
	controllerHealth atomic.Pointer[health.Answers]
	// imbalanceExplanation says why the automatic mode leaves an imbalance, if it does.
	imbalanceExplanation atomic.Pointer[string]
	// transferredAt maps a shard to the time of its last deliberate change of leader.
	transferredAt sync.Map
	// admissionMutex makes each check of disk space count the migrations admitted before it.
	admissionMutex sync.Mutex
	// settingsMutex makes the comparison and the update of the settings atomic.
	settingsMutex sync.Mutex
	// reservationMutex makes each reservation of a stop count the earlier ones, and orders it with each choice of spares.
	reservationMutex sync.Mutex
	// stopGrantedAt maps a peer address to its last reservation in this term. reservationMutex guards it.
	stopGrantedAt map[string]time.Time
	periodicTasks []periodicTask
	tasks         sync.WaitGroup
}

// periodicTask is a recurring task of the leader.
type periodicTask struct {
	name     string
	interval time.Duration
	// committed, if not nil, also starts a run after each command.
	committed chan struct{}
	run       func(ctx context.Context) error
}

func newLeader(c *controller, leaderTerm *replica.LeaderTerm) *leader {
	l := &leader{controller: c, leaderTerm: leaderTerm, startedAt: time.Now(), heartbeats: newHeartbeatTable(time.Now()), drivers: &driverTable{drivers: map[api.Epoch]*driver{}}}
	l.observations = newObservationQueue()
	c.machine.read(func(state *clusterstate.State) {
		l.outages.inheritState(state, l.startedAt)
		l.availability = outage.NewAvailability(state.Events)
	})
	l.stopGrantedAt = map[string]time.Time{}
	l.controllerHealth.Store(&health.Answers{})
	l.catalogExchanges = newCatalogExchanges()
	l.periodicTasks = []periodicTask{
		{name: "announce the leadership", interval: failureCheckInterval, run: l.announceLeadership},
		{name: "observe the controllers", interval: api.FollowerHeartbeatInterval, run: l.observeControllers},
		{name: "observe the warnings", interval: warningCheckInterval, run: l.observeWarnings},
		{name: "rebuild the state", interval: rebuildCheckInterval, run: l.rebuildState},
		{name: "detect failures", interval: failureCheckInterval, run: l.detectFailures},
		{name: "drive migrations", interval: time.Second, committed: make(chan struct{}, 1), run: l.startDrivers},
		{name: "start moves", interval: reactionInterval, committed: make(chan struct{}, 1), run: l.startMoves},
		{name: "rebalance automatically", interval: reactionInterval, run: (&autoRebalancer{leader: l}).runOnce},
		{name: "repair replicas", interval: time.Second, run: (&repairer{leader: l}).runOnce},
		{name: "distribute the catalog", interval: catalogRoundInterval, run: l.distributeCatalog},
		{name: "expire stop reservations", interval: time.Second, run: l.expireStopReservations},
		{name: "spread leaders", interval: spreadInterval, run: l.spreadLeaders},
		{name: "replace silent leaders", interval: time.Second, run: l.replaceSilentLeaders},
	}
	return l
}

func (l *leader) initializeCluster(ctx context.Context) error {
	if clusterID, _ := l.getClusterID(ctx, api.Empty{}); clusterID != "" {
		return nil
	}
	return l.commitIdempotent(ctx, clusterstate.Initialize{ClusterID: rand.Text(), ShardCount: l.config.ShardCount})
}

// run performs the periodic tasks until ctx or the leader term ends.
func (l *leader) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.leaderTerm.Context(), cancel)()
	l.config.Logger.Info("leading the controller", "term", l.leaderTerm.GetTerm())
	for _, d := range l.periodicTasks {
		l.tasks.Go(func() { l.repeatPeriodicTask(ctx, d) })
	}
	l.tasks.Go(func() { l.recordLeaderlessTime(ctx) })
	l.tasks.Go(func() { l.observations.run(ctx, l.commitIdempotent) })
	l.tasks.Wait()
}

func (l *leader) repeatPeriodicTask(ctx context.Context, d periodicTask) {
	ticker := time.NewTicker(d.interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if err := d.run(ctx); err != nil && ctx.Err() == nil {
			l.config.Logger.Warn("controller periodic task failed", "task", d.name, "error", err)
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-d.committed:
		}
	}
}

// commit replicates and applies a command. If its outcome is unknown, the error makes the caller
// retry on the next leader, which requestID or the command's own idempotence makes safe.
func (l *leader) commit(ctx context.Context, requestID string, command clusterstate.Command) (createdIDs []uint64, err error) {
	if err := l.checkCommand(ctx, command); err != nil {
		return nil, err
	}
	entry, err := clusterstate.EncodeCommand(command, requestID, time.Now())
	if err != nil {
		return nil, err
	}
	value, err := l.leaderTerm.ProposeAndWait(ctx, entry)
	if err != nil {
		return nil, transport.Errorf(transport.CodeUnavailable, "the controller could not commit the request: %v", err)
	}
	for _, d := range l.periodicTasks {
		concurrent.Signal(d.committed)
	}
	result := value.(clusterstate.Result)
	for _, event := range result.Events {
		l.config.Logger.Info(event.Message, "event", event.Kind)
	}
	return result.CreatedIDs, result.Err
}

// queryState returns query's result on a state that holds every command committed before the call. A
// follower may apply and publish a command before the leader does, so a confirmed leadership is not enough.
func queryState[T any](ctx context.Context, l *leader, query func(*clusterstate.State) (T, error)) (result T, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.leaderTerm.Context(), cancel)()
	commitIndex := l.replica.GetStatus().CommitIndex
	if l.leaderTerm.ConfirmAndWait(ctx) != nil || l.machine.waitUntilApplied(ctx, commitIndex) != nil {
		return result, transport.NewNotLeaderError(l.machine.getLeaderAddress())
	}
	return readState(l, query)
}

// readState returns query's result on the applied state. The result must not point into the state.
func readState[T any](l *leader, query func(*clusterstate.State) (T, error)) (result T, err error) {
	l.machine.read(func(state *clusterstate.State) { result, err = query(state) })
	return result, err
}

// callShard calls method on the leader of a shard.
func callShard[Request, Response any](ctx context.Context, l *leader, id api.ShardID, method transport.Method[Request, Response], request Request) (response Response, err error) {
	shard, err := l.getShardRecord(id)
	if err != nil {
		return response, err
	}
	return method.CallLeader(ctx, l.config.Endpoint.NewGroup(append([]string{shard.Leader}, shard.ListPeers()...)), request)
}

// commitIdempotent commits a command that needs no request ID.
func (l *leader) commitIdempotent(ctx context.Context, command clusterstate.Command) error {
	_, err := l.commit(ctx, "", command)
	return err
}
