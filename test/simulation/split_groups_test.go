package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const crossSlotCommitEvent = "a transaction across slots commits"

// splitsGroups puts the two tags of each group into different slots. The histories then show that transactions
// across slots are strictly serializable together with all other commands.
var splitsGroups bool

var (
	routerKillFault  = fault{"kill of a router", (*injector).killRouter}
	routerPauseFault = fault{"pause of a router", (*injector).pauseRouter}
)

func init() {
	useCounters := func(s *settings) {
		s.generators, s.largeShare, s.clientCount = selectGenerators("INCRBY", "MSET"), 0, 6
		s.activities = []activity{(*workload).sendOperation, (*workload).sendOperation, (*workload).readAllKeys}
	}
	registerFeature(feature{
		name: "split groups",
		configure: func(s *settings) {
			s.enableFeature(routerFeature)
			splitsGroups, routedShare, s.flushes = true, 1, false
			s.faults = append(s.faults, chooseSubset([]fault{routerKillFault, routerPauseFault}, 0.5)...)
			// Data cannot flow between slots.
			names := slices.DeleteFunc(slices.Clone(basicCommandNames), func(name string) bool { return name == "RENAME" || name == "COPY" })
			s.generators = selectGenerators(append(chooseSubset(names, 0.5), simulator.Choose("MSET", "INCRBY"))...)
			s.activities = []activity{(*workload).sendOperation}
			s.addActivities([]weightedActivity{
				{6, (*workload).sendOperation}, {3, (*workload).sendWatchedTransaction}, {1, (*workload).watchOtherTag}, {2, (*workload).readAllKeys},
				{2, (*workload).sendPipelineAcrossSlots}, {1, (*workload).sendBlockingPop}, {1, (*workload).scanKeys}, {1, (*workload).recreateAnchor},
				{1, (*workload).rewriteColdValues}, {3, (*workload).sendDirectOperation},
			}, 0, 1, 1, 4)
			s.pauseFocus = []string{simulator.Choose("shard.", "shard.(*execution)", "shard.(*participant)", "router", "server/shardservice", s.pauseFocus[0])}
		},
		profiles: map[string]func(*settings){
			"across slots":                   func(*settings) {},
			"across slots with a backup":     func(s *settings) { s.enableFeature("backup") },
			"across slots with an archive":   func(s *settings) { s.enableFeature("archive") },
			"across slots with three shards": func(s *settings) { s.shardCount = 3 },
			"across slots with failing routers": func(s *settings) {
				useCounters(s)
				s.faults, s.faultInterval = []fault{routerPauseFault, routerKillFault, simulator.Choose(transferFault, cutoverFault)}, 300*time.Millisecond
				s.pauseFocus, s.focusShare, s.networkLatency = []string{"router/crossslot"}, 0.1, 3*time.Millisecond
			},
			"across slots with direct clients": func(s *settings) {
				useCounters(s)
				s.activities, s.networkLatency = append(s.activities, (*workload).sendDirectOperation, (*workload).sendDirectOperation), 3*time.Millisecond
				s.groupSlots, s.readShare, s.thinkTime, s.burstDuration = s.groupSlots[:1], 0.6, 100*time.Millisecond, 100*time.Millisecond
				s.pauseFocus, s.focusShare, s.clientCount = []string{"server/shardservice.(*call)"}, 0.2, 4
			},
			"across slots in groups": func(s *settings) {
				profiles["across slots with failing routers"](s)
				s.groupSlots, s.clientCount, s.readShare = s.groupSlots[:1], 5, 0.1
				s.faults = []fault{killFault, transferFault}
			},
			"across slots with follower reads": func(s *settings) {
				useCounters(s)
				s.groupSlots, s.clientCount, s.activities = []slot.ID{slices.Min(dataSlots)}, 2, []activity{(*workload).readDirectlyAfterCommit}
				s.pauseFocus, s.networkLatency, s.jitterShare = []string{"server/shardservice"}, 100*time.Microsecond, 0.2
			},
			"across slots with hidden faults": func(s *settings) {
				profiles["hidden faults"](s)
				useCounters(s)
				s.clientCount = 4
			},
		},
		requiredEvents: []string{crossSlotCommitEvent},
		mutants: []mutant{
			{"a transaction across slots stores no decision", "across slots with failing routers", wrongAnswer, []edit{
				{"shard/steps.go", "step.change.addedDecision = &keyspace.Decision{Outcome: keyspace.OutcomeCommit, Participants: step.Participants}\n" +
					"\t\tc.PutDecision(step.ID, step.change.addedDecision)", ""},
			}},
			{"a decision ignores a stored abort", "across slots with failing routers", wrongAnswer,
				[]edit{{"redis/twophase/decision_table.go", "t.GetOutcome(step.ID) == keyspace.OutcomePending &&", ""}}},
			{"a command ignores the locks of prepared parts", "across slots", wrongAnswer,
				[]edit{{"shard/execution.go", "if x.leader.participants.hasLocks(r.Slot) && !r.IgnoresPreparedParts {", "if false {"}}},
			{"a follower ignores the locks of prepared parts", "across slots with follower reads", wrongAnswer,
				[]edit{{"shard/follower_read.go", "!c.AvoidPreparedTags(r.Key)", "false"}}},
			{"a new leader or owner loads no prepared part", "across slots with failing routers", wrongAnswer,
				[]edit{{"shard/participant.go", "for id, part := range parts {", "for id, part := range parts {\n\t\tbreak"}}},
			{"the members of a group start again after its commit", "across slots in groups", wrongAnswer,
				[]edit{{"router/crossslot/group.go", "if g.responses != nil {", "if g.responses != nil && member == g.members[0] {"}}},
			{"a write invalidates no read across slots", "across slots with failing routers", wrongAnswer,
				[]edit{{"shard/part_locks.go", "p.locks.InvalidateReads(&claim)", "_ = claim"}}},
		},
	})
}

// chooseSecondSlot returns the slot of the tag b of a group whose tag a is in slot id.
func chooseSecondSlot(id slot.ID) slot.ID {
	if !splitsGroups {
		return id
	}
	return simulator.Choose(slices.DeleteFunc(slices.Clone(dataSlots), func(other slot.ID) bool { return other == id })...)
}

// listSlots returns the slots of the keys that o names.
func (o *operation) listSlots() []slot.ID {
	if !splitsGroups {
		return []slot.ID{o.group.slot}
	}
	slots := map[slot.ID]bool{}
	for _, argument := range append(slices.Concat(o.commands...), o.watchedKey) {
		if slices.Contains(groupKeys, argument) {
			slots[slot.HashKey([]byte(o.group.getStoredKey(argument)))] = true
		}
	}
	return slices.Sorted(maps.Keys(slots))
}

func (o *operation) sharesSlotWith(other *operation) bool {
	return slices.ContainsFunc(o.listSlots(), func(id slot.ID) bool { return slices.Contains(other.listSlots(), id) })
}

// encodeScriptsAcrossSlots returns a transaction with the reply of runCommandsScript. It has a script for each command with one key.
func encodeScriptsAcrossSlots(commands [][]string) [][]string {
	encoded := [][]string{{"MULTI"}}
	for _, command := range commands {
		if command[0] != "MSET" && command[0] != "MGET" {
			command = slices.Concat([]string{"EVAL", "return redis.call(unpack(ARGV))", "1", command[1]}, command)
		}
		encoded = append(encoded, command)
	}
	return append(encoded, []string{"EXEC"})
}

// sendPipelineAcrossSlots sends an operation on both slots of g before or after another, which must keep their order.
func (w *workload) sendPipelineAcrossSlots(c *client, g *group) {
	spanning, other := w.makeOperation(g, transactionForm), w.makeOperation(g, chooseForm())
	spanning.commands = slices.Insert(spanning.commands, 0, []string{"INCRBY", counterKeys[0], "1"}, []string{"INCRBY", counterKeys[1], "1"})
	if conn := c.connectToSlot(g.slot); conn != nil {
		c.sendPipeline(conn, simulator.Choose([]*operation{spanning, other}, []*operation{other, spanning})...)
	}
}

// directClients holds the second connection of each routed client, which also reads from followers.
var directClients [maxClientCount]*client

// sendDirectOperation uses only the tag a, whose slot is that of g.
func (w *workload) sendDirectOperation(c *client, g *group) {
	o := w.makeOperation(g, plainForm)
	for !slices.Equal(o.listSlots(), []slot.ID{g.slot}) {
		o.commands[0] = simulator.Choose(w.makeCommand(), makeReadCommand(simulator.Choose(stringKeys[0], counterKeys[0])))
	}
	w.sendDirectly(c, o)
}

// readDirectlyAfterCommit reads a key of a transaction across slots as soon as that is acknowledged, which precedes the commit of its parts.
func (w *workload) readDirectlyAfterCommit(c *client, g *group) {
	write := &operation{group: g, form: transactionForm, commands: [][]string{{"INCRBY", counterKeys[0], "1"}, {"INCRBY", counterKeys[1], "1"}}}
	if conn := c.connectToSlot(g.slot); conn != nil && c.sendPipeline(conn, write) {
		w.sendDirectly(c, &operation{group: g, form: plainForm, commands: [][]string{makeReadCommand(counterKeys[0])}})
	}
}

func (w *workload) sendDirectly(c *client, o *operation) {
	if directClients[c.index] == nil {
		directClients[c.index] = newClient(w.cluster, c.index)
		directClients[c.index].usesReplicas = true
	}
	o.isUnordered = true
	if conn := directClients[c.index].connectToSlot(o.group.slot); conn != nil {
		directClients[c.index].sendPipeline(conn, o)
	}
}

func (i *injector) killRouter(*member) {
	target := simulator.Choose(routers...)
	i.keepDown(target, target.Process.Kill)
}

func (i *injector) pauseRouter(*member) {
	process := simulator.Choose(routers...).Process
	process.SetStopped(true)
	time.Sleep(chooseFaultDuration())
	process.SetStopped(false)
}
