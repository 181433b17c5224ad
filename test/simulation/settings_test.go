package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// settings shape one schedule. Each omits many features, because one feature often hides the bugs of another.
type settings struct {
	// shardCount is at least 2.
	shardCount, spareCount, standbyCount int
	// locateNode, if set, returns the labels of a node. Otherwise each is a machine without a zone.
	locateNode func(index int) (machine, zone string)
	features   []feature

	storeKiB                    int64
	networkLatency, readLatency time.Duration
	// groupSlots has the slot of each group, and coldCounts the possible numbers of cold values in such a slot.
	groupSlots []slot.ID
	coldCounts []int

	clientCount int
	// Clients act at each multiple of thinkTime, within burstDuration.
	thinkTime, burstDuration time.Duration
	generators               []commandGenerator
	// activities holds each as often as its weight.
	activities []activity
	// largeShare of the values exceed the thresholds of several entries.
	largeShare, readShare float64
	minWatchDuration      time.Duration
	// allUseReplicas replaces the random choice of the clients that read from followers.
	allUseReplicas bool
	// flushes allows FLUSHALL, after which any key may be missing.
	flushes bool

	// scenario, if set, replaces the fixed time of random faults.
	scenario      func(*schedule)
	faults        []fault
	faultInterval time.Duration
	// leaderShare of the faults hit the node that has answered last.
	leaderShare                    float64
	migrates                       bool
	minCancelDelay, maxCancelDelay time.Duration
	cancelShare                    float64

	// Of the pause points, focusShare in the packages of pauseFocus pause repeatedly, and otherShare of the rest.
	pauseFocus             []string
	focusShare, otherShare float64
	// In the packages of pauseFocus, rareShare of the visits to rare points pause, and breakpointShare of the faults start.
	rareShare, breakpointShare             float64
	minBreakpointPause, maxBreakpointPause time.Duration
	// jitterShare of all visits in those packages pause briefly.
	jitterShare float64
	// A point is rare while no node has reached it for rareInterval.
	rareInterval time.Duration
}

// profiles concentrate a schedule on one mechanism. Half of the schedules have one.
var profiles = map[string]func(*settings){
	"cache": func(s *settings) {
		s.useOneSlot(simulator.Choose(dataSlots...))
		s.storeKiB, s.coldCounts, s.readLatency = 24, []int{100}, simulator.ChooseDuration(100*time.Microsecond, 3*time.Millisecond)
		s.generators, s.largeShare, s.readShare, s.clientCount = selectGenerators("SET", "INCRBY"), 0, 0.3, 8
		s.groupSlots, s.thinkTime, s.burstDuration = s.groupSlots[:1], 200*time.Millisecond, 50*time.Microsecond
		s.activities = append(slices.Repeat([]activity{(*workload).sendOperation}, 4), (*workload).rewriteColdValues)
		s.faults, s.migrates = nil, false
		s.pauseFocus, s.focusShare, s.otherShare, s.rareShare, s.rareInterval = []string{"storage.(*cache).fill"}, 0, 0, 0.05, 0
	},
	"failover": func(s *settings) {
		s.faults, s.faultInterval = []fault{transferFault, termChangeFault, suspensionFault, simulator.Choose(termChangeFault, isolationFault)}, 300*time.Millisecond
		s.activities = append(s.activities, slices.Repeat([]activity{(*workload).sendWatchedTransaction, (*workload).sendPipeline}, len(s.activities))...)
		s.pauseFocus, s.focusShare, s.migrates = []string{simulator.Choose("shard.", "server.")}, 0.03, simulator.WithProbability(0.3)
	},
	"watch": func(s *settings) {
		s.useOneSlot(simulator.Choose(dataSlots...))
		s.faults, s.faultInterval, s.migrates = []fault{simulator.Choose(suspensionFault, termChangeFault)}, 1500*time.Millisecond, false
		s.generators, s.activities = selectGenerators("INCRBY"), []activity{(*workload).sendWatchedTransaction, (*workload).sendOperation, (*workload).sendOperation}
		s.pauseFocus, s.focusShare, s.otherShare, s.rareShare, s.breakpointShare = []string{"shard.(*Leader).sleep", "shard.(*committer).end"}, 0, 0, 0.5, 0
		s.groupSlots, s.clientCount, s.leaderShare, s.minWatchDuration = s.groupSlots[:1], 8, 1, 500*time.Millisecond
	},
	"watched cutover": func(s *settings) {
		s.groupSlots, s.clientCount, s.minWatchDuration, s.coldCounts = movingSlots[:1], 8, 200*time.Millisecond, []int{0}
		s.faults, s.faultInterval, s.leaderShare, s.breakpointShare, s.migrates = []fault{cutoverFault}, 200*time.Millisecond, 1, 0, false
		s.generators, s.activities = selectGenerators("INCRBY"), []activity{(*workload).sendWatchedTransaction, (*workload).sendOperation}
	},
	"pipeline": func(s *settings) {
		s.useOneSlot(simulator.Choose(dataSlots...))
		s.faults, s.faultInterval, s.migrates, s.flushes = []fault{simulator.Choose(termChangeFault, suspensionFault)}, 200*time.Millisecond, false, false
		s.generators, s.readShare, s.activities = selectGenerators("INCRBY", "SET"), 0, []activity{(*workload).sendPipeline}
		s.pauseFocus, s.focusShare, s.otherShare, s.rareShare, s.breakpointShare = []string{"shard.(*Shard)"}, 0, 0, 0, 1
	},
	"split pipeline": func(s *settings) {
		s.useOneSlot(simulator.Choose(dataSlots[2:]...))
		s.activities = append(s.activities, slices.Repeat([]activity{(*workload).sendSplitPipeline}, len(s.activities))...)
	},
	"term end": func(s *settings) {
		s.useOneSlot(simulator.Choose(dataSlots...))
		s.faults, s.faultInterval, s.migrates, s.flushes, s.readShare = []fault{transferFault}, 100*time.Millisecond, false, false, 0.5
		s.generators, s.activities, s.thinkTime = selectGenerators("ZADD", "ZADD", "DEL sorted set"), []activity{(*workload).sendOperation}, 30*time.Millisecond
		s.pauseFocus, s.focusShare, s.otherShare = []string{"storage.(*Txn)", "storage.(*slotCache)", "shard.(*committer).end"}, 0, 0
		s.rareShare, s.breakpointShare = 0.5, 1
	},
	"spill end": func(s *settings) {
		s.useOneSlot(dataSlots[2])
		s.faults, s.faultInterval, s.migrates, s.flushes, s.coldCounts = []fault{transferFault}, 100*time.Millisecond, false, true, []int{0}
		s.generators, s.largeShare, s.readShare, s.thinkTime = selectGenerators("MSET"), 1, 0, 150*time.Millisecond
		s.activities = []activity{(*workload).sendOperation, (*workload).sendOperation, (*workload).sendOperation}
		s.pauseFocus, s.focusShare, s.otherShare, s.rareShare, s.breakpointShare = []string{"shard.(*spilledCommit)", "shard.CommitFuture"}, 0, 0, 0, 1
	},
	"large writes": func(s *settings) {
		s.useOneSlot(simulator.Choose(dataSlots...))
		s.largeShare, s.readShare, s.activities = 0.7, 0.2, append(s.activities, (*workload).recreateAnchor, (*workload).scanKeys)
		s.faults, s.faultInterval = []fault{transferFault, termChangeFault, killFault, cutoverFault}, 500*time.Millisecond
		s.pauseFocus = []string{"shard."}
	},
	"cutover": func(s *settings) {
		s.useOneSlot(simulator.Choose(movingSlots...))
		s.faults, s.faultInterval, s.migrates, s.coldCounts = []fault{cutoverFault}, 100*time.Millisecond, false, []int{0}
		s.pauseFocus, s.focusShare, s.rareShare, s.breakpointShare = []string{simulator.Choose("shard.", "shard.(*execution)", "storage", "server")}, 0.03, 0, 1
	},
	"handoff": func(s *settings) {
		s.useOneSlot(simulator.Choose(movingSlots...))
		s.faults, s.faultInterval, s.migrates, s.coldCounts = []fault{{"relayed cutover", (*injector).startRelayedCutover}}, 100*time.Millisecond, false, []int{0}
		s.generators, s.activities, s.flushes = selectGenerators("INCRBY"), []activity{(*workload).sendToBothShards}, false
		s.pauseFocus, s.focusShare, s.otherShare = []string{"migration/driver.(*Driver).ApplyOwnershipEntry"}, 0, 0
		s.rareShare, s.breakpointShare, s.leaderShare, s.thinkTime = 0, 0, 1, 60*time.Millisecond
		s.groupSlots, s.clientCount, s.readShare = s.groupSlots[:1], 8, 0.7
	},
	"lost entries": func(s *settings) {
		s.useOneSlot(simulator.Choose(dataSlots...))
		s.faults, s.faultInterval, s.leaderShare, s.migrates = []fault{{"lost entries", (*injector).loseEntriesInFlight}}, 700*time.Millisecond, 1, false
		s.generators, s.activities, s.flushes = selectGenerators("INCRBY"), []activity{(*workload).sendOperation}, false
		s.groupSlots, s.clientCount, s.readShare, s.networkLatency = s.groupSlots[:1], 8, 0.7, 3*time.Millisecond
		s.thinkTime, s.burstDuration = 30*time.Millisecond, 30*time.Millisecond
		s.focusShare, s.otherShare, s.rareShare, s.breakpointShare = 0, 0, 0, 0
	},
	"write skew": func(s *settings) {
		s.useOneSlot(simulator.Choose(dataSlots...))
		s.activities, s.faults, s.migrates = []activity{(*workload).watchOtherTag}, nil, false
		s.pauseFocus, s.focusShare, s.thinkTime, s.burstDuration = []string{"shard.(*execution)"}, 0.2, 150*time.Millisecond, time.Millisecond
	},
	"cancel": func(s *settings) {
		s.useOneSlot(simulator.Choose(movingSlots...))
		s.faults, s.faultInterval, s.migrates, s.coldCounts = []fault{cancelFault}, 100*time.Millisecond, false, []int{0}
		s.activities, s.thinkTime, s.burstDuration = []activity{(*workload).sendOperation}, 60*time.Millisecond, 60*time.Millisecond
		s.focusShare, s.otherShare, s.rareShare, s.breakpointShare, s.leaderShare = 0, 0, 0, 0, 1
		if simulator.WithProbability(0.5) {
			s.pauseFocus, s.rareShare, s.rareInterval = []string{"migration/driver.(*export).runEvent"}, 0.03, 0
			return
		}
		// The cancel finds the export paused, and the pause ends while the next export hands off.
		s.networkLatency, s.minCancelDelay, s.maxCancelDelay = 100*time.Microsecond, 50*time.Millisecond, 80*time.Millisecond
		s.pauseFocus, s.minBreakpointPause, s.maxBreakpointPause = []string{"shard.(*Leader).closeGates"}, 100*time.Millisecond, 200*time.Millisecond
	},
	"tables": func(s *settings) {
		s.useOneSlot(simulator.Choose(movingSlots...))
		s.migrates, s.cancelShare, s.coldCounts, s.storeKiB = true, 0.1, []int{60}, 64
		s.faults, s.faultInterval = []fault{linkFault, terminateFault, simulator.Choose(killFault, transferFault, fullDiskFault)}, 700*time.Millisecond
		s.pauseFocus = []string{simulator.Choose("migration", "rpc/transfer", "storage")}
	},
	"missing tables": func(s *settings) {
		s.scenario, s.faults, s.migrates, s.flushes = (*schedule).loseLeaderWithMissingTables, nil, false, false
		s.groupSlots, s.coldCounts, s.storeKiB = []slot.ID{movingSlots[0], movingSlots[1]}, []int{60}, 64
		s.activities, s.thinkTime, s.clientCount = []activity{(*workload).sendOperation, (*workload).readAllKeys}, time.Second, 4
		s.focusShare, s.otherShare, s.rareShare = 0, 0, 0
	},
	"scan": func(s *settings) {
		s.useOneSlot(simulator.Choose(dataSlots[2:]...))
		s.flushes, s.faults, s.migrates = false, nil, false
		s.activities = []activity{(*workload).recreateAnchor, (*workload).scanKeys, (*workload).scanKeys}
		s.pauseFocus, s.focusShare = []string{"storage"}, 0.2
		if simulator.WithProbability(0.5) {
			s.focusShare, s.jitterShare, s.largeShare, s.burstDuration = 0, 0.2, 0, 5*time.Millisecond
		}
	},
	"follower reads": func(s *settings) {
		s.useOneSlot(simulator.Choose(movingSlots...))
		s.groupSlots, s.clientCount, s.allUseReplicas, s.flushes = s.groupSlots[:1], 6, true, false
		s.generators, s.largeShare = selectGenerators("MSET", "SET", simulator.Choose("HSET", "expiry")), simulator.Choose(0, 0.7)
		s.activities = []activity{(*workload).sendOperation, (*workload).sendReads}
		s.faults = []fault{simulator.Choose(cutoverFault, isolationFault, suspensionFault, transferFault)}
		s.pauseFocus, s.focusShare = []string{simulator.Choose("storage.(*Txn)", "storage.(*cacheWriter)", "shard.")}, 0.2
	},
	"flush": func(s *settings) {
		s.useOneSlot(dataSlots[2])
		s.flushes, s.activities = true, slices.Repeat([]activity{(*workload).sendOperation}, 8)
		s.faults, s.migrates, s.thinkTime, s.faultInterval = []fault{transferFault}, false, 60*time.Millisecond, faultPhaseDuration/2
		s.pauseFocus, s.focusShare, s.rareShare = []string{"shard.(*execution)"}, 0.1, 0
	},
}

func (s *settings) useOneSlot(id slot.ID) { s.groupSlots = slices.Repeat([]slot.ID{id}, groupCount) }

func selectGenerators(names ...string) (generators []commandGenerator) {
	for _, name := range names {
		if commandGenerators[name] == nil {
			panic("no command generator has the name " + name)
		}
		generators = append(generators, commandGenerators[name])
	}
	return generators
}

// chooseSettings applies the profile called profileName, or perhaps a random one if that is empty.
func chooseSettings(profileName string) (s *settings, chosenName string) {
	s = &settings{
		shardCount:     2,
		storeKiB:       simulator.Choose[int64](64, 128, 1024),
		networkLatency: simulator.ChooseDuration(20*time.Microsecond, 3*time.Millisecond),
		readLatency:    simulator.ChooseDuration(time.Microsecond, time.Millisecond),
		coldCounts:     []int{0, 10, 60},

		clientCount:      simulator.Choose(4, 6, 8),
		thinkTime:        simulator.Choose(30*time.Millisecond, 60*time.Millisecond, 150*time.Millisecond),
		burstDuration:    simulator.ChooseDuration(100*time.Microsecond, 100*time.Millisecond),
		generators:       selectGenerators(append(chooseSubset(basicCommandNames, 0.5), simulator.Choose(basicCommandNames...))...),
		activities:       []activity{(*workload).sendOperation},
		largeShare:       simulator.Choose(0, 0.1, 0.5),
		readShare:        simulator.Choose(0.2, 0.5),
		minWatchDuration: simulator.Choose(time.Millisecond, 100*time.Millisecond),
		flushes:          simulator.WithProbability(0.1),

		faults:         chooseSubset(faults, simulator.Choose(0.1, 0.3, 0.6)),
		faultInterval:  simulator.ChooseDuration(200*time.Millisecond, 2*time.Second),
		leaderShare:    0.5,
		migrates:       simulator.WithProbability(0.7),
		minCancelDelay: time.Millisecond,
		maxCancelDelay: 300 * time.Millisecond,
		cancelShare:    simulator.Choose(0, 0.3, 0.7),

		pauseFocus:         []string{simulator.Choose(pausedPackages...)},
		focusShare:         simulator.Choose(0, 0.03, 0.1, 0.3),
		otherShare:         simulator.Choose(0, 0.01, 0.03),
		rareShare:          simulator.Choose(0, 0.01, 0.05),
		breakpointShare:    0.5,
		minBreakpointPause: 20 * time.Millisecond,
		maxBreakpointPause: time.Second,
		rareInterval:       200 * time.Millisecond,
	}
	for id := simulator.Choose(dataSlots...); len(s.groupSlots) < groupCount; id = simulator.Choose(id, simulator.Choose(dataSlots...)) {
		s.groupSlots = append(s.groupSlots, id)
	}
	s.addActivities(activities, 0, 1, 1, 4)
	if profileName == "" && simulator.WithProbability(0.5) {
		profileName = simulator.Choose(slices.Sorted(maps.Keys(profiles))...)
	}
	s.chooseFeatures(profileName)
	if profileName != "" {
		profiles[profileName](s)
	}
	if s.flushes {
		s.activities = append(s.activities, (*workload).flushShard)
	}
	return s, profileName
}

// addActivities multiplies the weight of each activity by a random one of factors.
func (s *settings) addActivities(added []weightedActivity, factors ...int) {
	for _, weighted := range added {
		s.activities = append(s.activities, slices.Repeat([]activity{weighted.activity}, weighted.weight*simulator.Choose(factors...))...)
	}
}

func chooseSubset[T any](all []T, share float64) []T {
	return slices.DeleteFunc(slices.Clone(all), func(T) bool { return !simulator.WithProbability(share) })
}
