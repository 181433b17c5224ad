package controller

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// leader runs the jobs of one leader term, and describes them in the status. What they keep in memory is rebuilt from the
// replicated state and from reports, so a new leader needs nothing from its predecessor.
type leader struct {
	*term
	nodes       *nodeRegistry
	failures    *failureDetector
	group       *controllerGroup
	rebuilder   *stateRebuilder
	migrations  *migrationCoordinator
	placer      *replicaPlacer
	machines    *machineOperator
	stops       *stopCoordinator
	stopTokens  *stopTokenRegistry
	catalog     *catalogDistributor
	plans       *planCoordinator
	leaderships *leadershipMover

	routers routerRegistry
	onsets  onsetTable
}

func newLeader(c *controller, leaderTerm *replica.LeaderTerm) *leader {
	t := &term{controller: c, leaderTerm: leaderTerm, startedAt: time.Now(), heartbeats: newHeartbeatTable(time.Now())}
	t.changedAddresses.Store(new([]string))
	t.capacities.Store(&capacityReport{})
	t.controllerHealth.Store(&health.Answers{})
	l := &leader{
		term:       t,
		nodes:      &nodeRegistry{term: t, observations: newObservationQueue()},
		group:      &controllerGroup{term: t, announcedAt: map[string]time.Time{}},
		rebuilder:  &stateRebuilder{term: t},
		migrations: &migrationCoordinator{term: t, drivers: &driverTable{drivers: map[api.Epoch]*driver{}}},
		stopTokens: newStopTokenRegistry(t),
		stops:      &stopCoordinator{term: t, stopGrantedAt: map[string]time.Time{}},
		catalog:    &catalogDistributor{term: t, catalogExchanges: newCatalogExchanges()},
	}
	l.plans, l.leaderships = &planCoordinator{term: t, migrations: l.migrations}, &leadershipMover{term: t}
	l.group.stops, l.stops.group = l.stops, l.group
	l.group.observedAddresses.Store(new([]string))
	l.failures = &failureDetector{term: t, nodes: l.nodes}
	l.placer = &replicaPlacer{term: t, nodes: l.nodes, stops: l.stops}
	mover := &replicaMover{replicaPlacer: l.placer}
	l.machines = &machineOperator{term: t, mover: mover, group: l.group}
	c.machine.read(func(state *clusterstate.State) {
		l.outages.inheritState(state, l.startedAt)
		l.failures.availability = inheritAvailability(state)
	})
	l.periodicTasks = []periodicTask{
		{name: "announce the leadership", interval: failureCheckInterval, run: l.group.announceLeadership},
		{name: "observe the controllers", interval: api.FollowerHeartbeatInterval, run: l.group.observeControllers},
		{name: "replace controllers", interval: time.Second, run: l.group.replaceDueControllers},
		{name: "observe the warnings", interval: warningCheckInterval, run: l.observeWarnings},
		{name: "rebuild the state", interval: rebuildCheckInterval, run: l.rebuilder.rebuildState},
		{name: "detect failures", interval: failureCheckInterval, run: l.failures.detectFailures},
		{name: "drive migrations", interval: time.Second, committed: make(chan struct{}, 1), run: l.migrations.startDrivers},
		{name: "start moves", interval: reactionInterval, committed: make(chan struct{}, 1), run: l.plans.startMoves},
		{name: "rebalance automatically", interval: reactionInterval, run: (&autoRebalancer{planCoordinator: l.plans}).runOnce},
		{name: "move replicas", interval: moveInterval, run: mover.startMoves},
		{name: "replace unformed shards", interval: moveInterval, run: l.placer.replaceUnformedShards},
		{name: "distribute the catalog", interval: catalogRoundInterval, run: l.catalog.distributeCatalog},
		{name: "expire stop reservations", interval: time.Second, run: l.stops.expireStopReservations},
		{name: "balance leaders", interval: balanceInterval, run: newLeaderBalancer(l.leaderships).runOnce},
		{name: "replace silent leaders", interval: time.Second, run: l.leaderships.replaceSilentLeaders},
	}
	return l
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
	l.tasks.Go(func() { l.group.recordLeaderlessTime(ctx) })
	l.tasks.Go(func() { l.nodes.observations.run(ctx, l.commitIdempotent) })
	l.tasks.Wait()
}
