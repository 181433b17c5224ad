package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	routerFeature = "router"
	routerCount   = 2
	badOperation  = "a router has not hidden a fault"
	// electionMessage names the leaders, which the replies of a router do not.
	electionMessage = "this replica became the leader"
	// maxHiddenFaultDuration is the longest that an operation may take through a single fault.
	maxHiddenFaultDuration = 1500 * time.Millisecond
)

var (
	routers []*member
	// routedShare of the clients use a router.
	routedShare float64
	// expectsHiddenFaults fails the schedule at any refusal, unknown outcome or slow operation through a router.
	expectsHiddenFaults bool

	streamResetFault = fault{"reset of shard streams", (*injector).resetShardStreams}
	streamCutFault   = fault{"cut of shard streams", (*injector).cutShardStreams}
)

func init() {
	registerFeature(feature{
		name: routerFeature, share: 0.4, faults: []fault{streamResetFault, streamCutFault},
		configure:    func(*settings) { routedShare = simulator.Choose(0.5, 1) },
		addProcesses: addRouters,
		activities:   []weightedActivity{{2, (*workload).sendPipelineOnManySlots}},
		profiles: map[string]func(*settings){
			"routed failover": func(s *settings) {
				s.faults = []fault{transferFault, streamResetFault, simulator.Choose(killFault, isolationFault, streamCutFault, termChangeFault)}
				s.faultInterval, routedShare = 300*time.Millisecond, 1
				s.activities = append(s.activities, slices.Repeat([]activity{(*workload).sendPipeline}, len(s.activities))...)
				s.pauseFocus, s.focusShare = []string{simulator.Choose("shard.", "server", "shardclient", "router")}, 0.03
			},
			"batches of several slots": func(s *settings) {
				s.faults, s.faultInterval, routedShare = []fault{transferFault, cutoverFault, streamResetFault, streamCutFault}, 300*time.Millisecond, 1
				s.activities = []activity{(*workload).sendOperation, (*workload).sendPipelineOnManySlots}
			},
			"batches without a reply": func(s *settings) {
				s.scenario, s.faults, s.flushes, s.migrates, routedShare = (*schedule).dropRepliesToRouters, nil, false, false, 1
				s.generators, s.activities, s.readShare = selectGenerators("INCRBY"), []activity{(*workload).sendPipelineOnManySlots}, 0
				s.clientCount, s.thinkTime = 4, 50*time.Millisecond
				s.focusShare, s.otherShare, s.rareShare = 0, 0, 0
			},
			"router handover": func(s *settings) {
				s.faults, s.flushes, s.migrates, routedShare, maxHandoverInterval = []fault{streamResetFault}, false, false, 1, 100*time.Millisecond
			},
			"shared reads": func(s *settings) {
				s.useOneSlot(simulator.Choose(dataSlots...))
				s.faults, s.migrates, s.flushes, routedShare = []fault{streamCutFault}, false, false, 1
				s.groupSlots, s.readShare, s.thinkTime, s.burstDuration = s.groupSlots[:1], 0.7, 10*time.Millisecond, 10*time.Millisecond
				s.generators, s.activities = selectGenerators("INCRBY"), []activity{(*workload).sendOperation}
				s.clientCount, s.pauseFocus, s.focusShare = 8, []string{"server/shardservice.(*stream)"}, 0.1
			},
			"late attempt": func(s *settings) {
				s.useOneSlot(simulator.Choose(dataSlots...))
				s.faults, s.faultInterval, s.migrates, s.flushes, routedShare = []fault{streamResetFault}, 200*time.Millisecond, false, false, 1
				s.generators, s.activities = selectGenerators("INCRBY"), []activity{(*workload).sendOperation, (*workload).sendPipeline}
				s.pauseFocus, s.focusShare, s.otherShare, s.rareShare, s.breakpointShare = []string{"shard.(*execution)"}, 0, 0, 0, 1
			},
			"abandoned write": func(s *settings) {
				s.scenario, s.faults, s.flushes, s.migrates, routedShare = (*schedule).returnSlotToDelayedAttempts, nil, false, false, 1
				s.generators, s.activities, s.readShare = selectGenerators("INCRBY"), []activity{(*workload).sendOperation}, 0
				s.groupSlots, s.coldCounts, s.clientCount, s.shardCount = movingSlots[:1], []int{0}, 4, 2
				s.pauseFocus, s.focusShare, s.otherShare, s.rareShare, s.jitterShare = []string{"server/shardservice.(*stream)"}, 0, 0, 0, 0.3
			},
			"hidden faults": func(s *settings) {
				s.scenario, s.faults, s.flushes, s.migrates, routedShare = (*schedule).injectSingleFaults, nil, false, true, 1
				s.activities = []activity{(*workload).sendOperation, (*workload).sendPipeline, (*workload).sendReads}
				s.clientCount, s.thinkTime, s.largeShare = 4, 150*time.Millisecond, 0
				s.focusShare, s.otherShare, s.rareShare = 0, 0, 0
			},
		},
		thresholds: map[string]map[string]string{
			"shardclient/wire": {"MaxChunkBytes": "1 << 10"},
			"shardclient":      {"maxOutputBytes": "1 << 10"},
		},
		pausedPackages: []string{"shardclient", "router"},
		requiredEvents: []string{"a router answers", "a router answers UNKNOWNOUTCOME"},
		mutants: []mutant{
			{"a fence ignores the stored results", "routed failover", wrongAnswer,
				[]edit{{"shard/attempts.go", "MergeRows(f.sequence, values)", "MergeRows(f.sequence, values[:0])"}}},
			{"a fenced attempt commits", "late attempt", wrongAnswer,
				[]edit{{"shard/deduplication/table.go", "\t\treturn ErrFenced\n", ""}}},
			{"a router reports an abandoned write as not executed", "routed failover", wrongAnswer,
				[]edit{{"shardclient/shard_client.go", "retry.Finished, errAbandoned", "retry.Finished, ErrCancelled"}}},
			{"a router sends a pipeline's requests on one slot concurrently", "routed failover", wrongAnswer, []edit{
				{"router/dispatch.go", "\terr := c.checkBarrier(e.Slot, r.isWrite)\n", "\terr := outcome.Error{}\n\te.Slot += slot.ID(w.queue.Len()%8) * slot.Count\n"},
				{"shardclient/client.go", "\tcall.isCancelled.Store(false)\n", "\tcall.isCancelled.Store(false)\n\trequest.Slot %= 256\n"},
				{"shardclient/routing_table.go", "owners[id].Load(); shard != nil {\n\t\treturn shard.id, true", "owners[id%slot.Count].Load(); shard != nil {\n\t\treturn shard.id, true"},
				{"router/batch_submission.go", "return r.tag != 0 &&", "return false &&"},
			}},
			{"the later slots of a batch in doubt are sent again", "batches without a reply", wrongAnswer,
				[]edit{{"router/batch.go", "case !isCause && err.Kind == outcome.Unknown:", "case false:"}}},
			{"a handover drops WATCH", "router handover", wrongAnswer,
				[]edit{{"router/session_state.go", "w := s.Watches; w != nil", "w := s.Watches; false"}}},
			{"a read shares a request that has been sent", "shared reads", wrongAnswer,
				[]edit{{"shardclient/shared_reads.go", "*latestCallID <= reads.sentCallID || ", ""}}},
			{"a request passes an abandoned write", "abandoned write", wrongAnswer,
				[]edit{{"shardclient/barriers.go", "t.count.Load() == 0", "true"}}},
		},
	})
}

func addRouters(c *cluster) {
	for index := range routerCount {
		routers = append(routers, c.addProcess(fmt.Sprint("r", index), func(ctx context.Context, m *member) error {
			logger := c.configureProcess(m).Logger
			config := router.Config{Shards: shardclient.Config{Seeds: c.listSeeds(), Logger: logger}, Logger: logger}
			if index > 0 {
				return runReplacedRouters(ctx, config, m.clientAddress)
			}
			return router.Run(ctx, router.ProcessConfig{Config: config, Listen: m.clientAddress})
		}))
	}
}

// chooseRouter returns nil for a client that connects to the nodes.
func chooseRouter() *member {
	if len(routers) > 0 && simulator.WithProbability(routedShare) {
		return simulator.Choose(routers...)
	}
	return nil
}

// sendPipelineOnManySlots makes a router put several slots into one request.
func (w *workload) sendPipelineOnManySlots(c *client, _ *group) {
	if conn := c.connectToNode(simulator.Choose(routers...)); conn != nil {
		var operations []*operation
		for range 2 + rand.IntN(5) {
			operations = append(operations, w.makeOperation(simulator.Choose(w.groups...), chooseForm()))
		}
		c.sendPipeline(conn, operations...)
	}
}

// recordRoutedOutcome applies the promises of a router. A write with an unknown outcome may take effect at any later time, but
// not after a later operation of its connection on its slot.
func (c *client) recordRoutedOutcome(conn *connection, o *operation, result outcome) {
	duration := time.Since(o.calledAt)
	// A router refuses the writes of a client that has closed its end.
	isRefused := result == refused && conn.closesAfterWrite
	if result == redirected || expectsHiddenFaults && (result != executed && !isRefused || duration > maxHiddenFaultDuration) {
		c.fail("%s: %v returned %q after %v", badOperation, o, o.reply, duration)
	}
	switch result {
	case unknown:
		// A router closes a half-closed connection only once its calls are fenced, which is certain before their deadline.
		if o.reply == lostReply && conn.closesAfterWrite && !conn.process.HasEnded() && duration < shardclient.DefaultTimeout {
			o.returnedAt = time.Now()
			return
		}
		o.returnedAt, conn.unknownOperations = time.Time{}, append(conn.unknownOperations, o)
		if o.reply != lostReply {
			c.recordEvent("a router answers UNKNOWNOUTCOME")
		}
	case executed:
		c.recordEvent("a router answers")
		owner, isFixed := c.getFixedOwner(o.group.slot)
		c.lastLeader, c.lastSlot = c.leaders[owner], o.group.slot
		if !isFixed {
			c.lastLeader = simulator.Choose(c.leaders...)
		}
		for _, earlier := range conn.unknownOperations {
			if earlier.group.slot == o.group.slot && earlier.returnedAt.IsZero() {
				earlier.returnedAt = o.returnedAt
			}
		}
	}
}

func (i *injector) resetShardStreams(m *member) {
	for _, r := range routers {
		i.ResetConnections(r.Machine, m.Machine)
	}
}

// cutShardStreams delays attempts, fences or their replies, while m stays in its shard.
func (i *injector) cutShardStreams(m *member) { i.cutOff(m, routers, chooseFaultDuration()) }

// returnSlotToDelayedAttempts delivers the attempts that the routers have abandoned after their slot has left shard 0 and returned.
func (s *schedule) returnSlotToDelayedAttempts() {
	time.Sleep(time.Second)
	for _, m := range s.listReplicas(0) {
		defer s.BlockRequests(m.Machine, wire.RelayOption)()
	}
	for _, r := range routers {
		defer s.Cut(r.Machine, s.leaders[0].Machine)()
	}
	time.Sleep(shardclient.DefaultTimeout)
	s.migrator.runMigration(movingSlots[0], 1, false)
	time.Sleep(3 * time.Second)
	s.migrator.runMigration(movingSlots[0], 0, false)
}

// dropRepliesToRouters lets the writes of shard 0 commit while their routers hear nothing of it for slightly more than a timeout.
func (s *schedule) dropRepliesToRouters() {
	time.Sleep(time.Second)
	for _, m := range s.listReplicas(0) {
		for _, r := range routers {
			defer s.Cut(m.Machine, r.Machine)()
		}
	}
	time.Sleep(shardclient.DefaultTimeout + 200*time.Millisecond)
}

// injectSingleFaults makes one zone fail at a time, which has a controller and a replica of each shard. The routers are outside it.
func (s *schedule) injectSingleFaults() {
	expectsHiddenFaults = true
	for range 2 {
		time.Sleep(simulator.ChooseDuration(100*time.Millisecond, time.Second))
		zone := []*member{simulator.Choose(s.controllers...)}
		for shard, leader := range s.leaders {
			zone = append(zone, simulator.Choose(leader, leader, simulator.Choose(s.listReplicas(api.ShardID(shard))...)))
		}
		survivors := slices.DeleteFunc(s.listMembers(), func(m *member) bool { return slices.Contains(zone, m) })
		const duration = 2500 * time.Millisecond
		zoneFault := simulator.Choose(
			fault{"cut of a zone", func(i *injector, m *member) { i.cutOff(m, survivors, duration) }},
			fault{"cut of the routers from a zone", func(i *injector, m *member) { i.cutOff(m, routers, duration) }},
			fault{"kill of a zone", func(i *injector, m *member) { i.keepDown(m, m.Process.Kill) }},
			fault{"stop of a zone", (*injector).terminateMember},
			fault{"pause of a zone", func(_ *injector, m *member) {
				m.Process.SetStopped(true)
				time.Sleep(duration)
				m.Process.SetStopped(false)
			}},
		)
		go s.injector.startCutover(s.lastLeader)
		time.Sleep(simulator.ChooseDuration(time.Millisecond, 300*time.Millisecond))
		for _, m := range zone {
			s.injector.startFault(zoneFault, m)
		}
		s.waitUntilTrue("the zone has returned", func() bool { return s.injector.activeCount == 0 })
		time.Sleep(time.Second)
		s.waitUntilHealthy()
	}
}
