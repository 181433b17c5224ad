package simulation

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const terminationEvent = "a process is terminated"

// fault is injected into a member, and has healed when inject returns.
type fault struct {
	name   string
	inject func(*injector, *member)
}

var (
	transferFault   = fault{"leadership transfer", (*injector).transferLeadership}
	killFault       = fault{"kill", (*injector).kill}
	terminateFault  = fault{"terminate", (*injector).terminate}
	isolationFault  = fault{"isolation", (*injector).isolate}
	powerFault      = fault{"power loss", (*injector).cutPower}
	termChangeFault = fault{"term change", (*injector).changeTerm}
	linkFault       = fault{"cut link", (*injector).cutLink}
	fullDiskFault   = fault{"full disk", (*injector).fillDisk}
	suspensionFault = fault{"suspension", (*injector).suspendLeader}
	cutoverFault    = fault{"cutover", (*injector).startCutover}
	cancelFault     = fault{"cancel", (*injector).cancelCutover}
	// damageFaults may destroy the data of a replica, so they hit one replica of each shard.
	damageFaults = []fault{{"empty disk", (*injector).emptyDisk}, {"flipped bit", (*injector).flipBit}, {"read errors", (*injector).failReads}}
	// faults lists all kinds.
	faults = append([]fault{
		transferFault, killFault, terminateFault, isolationFault, powerFault, termChangeFault, linkFault, fullDiskFault, suspensionFault, cutoverFault,
		{"pause", (*injector).pause},
		{"connection reset", (*injector).resetConnections},
		{"stalled disk", (*injector).stallDisk},
	}, damageFaults...)
)

// injector injects the faults of one schedule.
type injector struct {
	*cluster
	// victims holds the only replica of each shard that may lose data or power, or nil if all may lose power.
	victims              []*member
	isStopped, isPausing bool
	breakpoint           breakpoint
	migrator             *migrator
	activeCount          int
}

func newInjector(c *cluster) *injector {
	i := &injector{cluster: c, migrator: &migrator{cluster: c, results: map[api.Epoch]api.MigrationState{}, released: map[api.Epoch]bool{}}}
	i.victims = make([]*member, c.shardCount)
	for shard := range i.victims {
		if slices.ContainsFunc(damageFaults, i.isEnabled) || simulator.WithProbability(0.5) {
			i.victims[shard] = simulator.Choose(c.listReplicas(api.ShardID(shard))...)
		}
	}
	// A node can change its shard, so two victims could meet in one.
	if c.spareCount > 0 {
		i.victims = slices.Repeat([]*member{simulator.Choose(c.nodes...)}, c.shardCount)
	}
	for _, m := range c.nodes {
		m.CanLosePower = i.isEnabled(powerFault) && (i.victims[m.shard] == nil || i.victims[m.shard] == m)
	}
	return i
}

func (i *injector) isEnabled(f fault) bool {
	return slices.ContainsFunc(i.faults, func(other fault) bool { return other.name == f.name })
}

func (i *injector) injectRandomFaults() {
	for len(i.faults) > 0 && !i.isStopped {
		time.Sleep(rand.N(2 * i.faultInterval))
		i.waitForBurst()
		if simulator.WithProbability(i.breakpointShare) {
			i.breakpoint = breakpoint{i.lastLeader, rand.IntN(simulator.Choose(20, 200))}
		} else if simulator.WithProbability(i.leaderShare) {
			i.startRandomFault(i.lastLeader)
		} else {
			i.startRandomFault(simulator.Choose(i.nodes...))
		}
	}
}

func (i *injector) startRandomFault(target *member) {
	f := simulator.Choose(i.faults...)
	// A breakpoint can be in a router, which has neither a shard nor a disk.
	processFaultNames := []string{killFault.name, terminateFault.name, isolationFault.name, "pause", "connection reset"}
	if target.shard == noShard && !slices.Contains(processFaultNames, f.name) {
		target = i.lastLeader
	}
	i.startFault(f, target)
}

func (i *injector) startFault(f fault, target *member) {
	if i.isStopped {
		return
	}
	i.activeCount++
	i.RunExternally(func() {
		i.Logf("fault: %s of %s", f.name, target.Name)
		i.recordEvent("fault: " + f.name)
		f.inject(i, target)
		i.Logf("healed: %s of %s", f.name, target.Name)
		i.activeCount--
	})
}

func chooseFaultDuration() time.Duration {
	return simulator.Choose(simulator.ChooseDuration(10*time.Millisecond, time.Second), simulator.ChooseDuration(time.Second, 5*time.Second))
}

// chooseTarget sometimes replaces a node by a controller or an auxiliary process.
func (i *injector) chooseTarget(node *member) *member {
	if simulator.WithProbability(0.1) {
		return simulator.Choose(i.controllers...)
	}
	return i.chooseNetworkTarget(node)
}

// chooseNetworkTarget sometimes replaces a node by an auxiliary process.
func (i *injector) chooseNetworkTarget(node *member) *member {
	if len(i.auxiliaries) > 0 && simulator.WithProbability(0.3) {
		return simulator.Choose(i.auxiliaries...)
	}
	return node
}

func (i *injector) listPeers(m *member) []*member {
	return slices.DeleteFunc(slices.Clone(i.listReplicas(m.shard)), func(other *member) bool { return other == m })
}

// keepDown runs stop, which ends the process of m, and delays the restart.
func (i *injector) keepDown(m *member, stop func()) {
	m.downCount++
	stop()
	time.Sleep(chooseFaultDuration())
	m.downCount--
}

func (i *injector) kill(m *member) {
	m = i.chooseTarget(m)
	i.keepDown(m, m.Process.Kill)
}

func (i *injector) terminate(m *member) { i.terminateMember(i.chooseTarget(m)) }

func (i *injector) terminateMember(m *member) {
	i.recordEvent(terminationEvent)
	process := m.Process
	i.keepDown(m, func() {
		m.terminate()
		select {
		case <-process.Ended:
		case <-time.After(progressTimeout):
			i.fail("no progress: %s has not stopped within %v", m.Name, progressTimeout)
		}
	})
}

func (i *injector) cutPower(m *member) {
	if victim := i.victims[m.shard]; victim != nil {
		m = victim
	}
	i.keepDown(m, func() {
		i.requireNoError(m.CutPower())
		i.requireNoError(replica.RemoveDurabilityMarkers(m.Name))
	})
}

func (i *injector) pause(m *member) {
	process := i.chooseTarget(m).Process
	process.SetStopped(true)
	time.Sleep(chooseFaultDuration())
	process.SetStopped(false)
}

// isolate cuts m off from the other members, in one or both directions. Clients still reach it.
func (i *injector) isolate(m *member) {
	i.cutOff(i.chooseNetworkTarget(m), i.listMembers(), chooseFaultDuration())
}

func (i *injector) cutLink(m *member) {
	other := simulator.Choose(simulator.Choose(i.listPeers(m)...), simulator.Choose(i.nodes...))
	i.cutOff(i.chooseNetworkTarget(m), []*member{other}, 2*chooseFaultDuration())
}

func (i *injector) cutOff(m *member, others []*member, duration time.Duration) {
	direction := simulator.Choose("both", "both", "in", "out")
	for _, other := range others {
		if other != m && direction != "in" {
			defer i.Cut(m.Machine, other.Machine)()
		}
		if other != m && direction != "out" {
			defer i.Cut(other.Machine, m.Machine)()
		}
	}
	time.Sleep(duration)
}

func (i *injector) resetConnections(m *member) {
	other := simulator.Choose(simulator.Choose(i.listMembers()...), simulator.Choose(i.listPeers(m)...))
	i.ResetConnections(i.chooseNetworkTarget(m).Machine, other.Machine)
}

// transferLeadership asks m itself, so that it needs no controller.
func (i *injector) transferLeadership(m *member) { i.yieldLeadership(m, "") }

func (i *injector) yieldLeadership(leader *member, successorAddress string) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	// It fails if the node does not lead.
	_, _ = admin.CallNode(ctx, i.admin, leader.clientAddress, api.YieldLeadership, api.TransferLeadershipRequest{Shard: leader.shard, Node: successorAddress})
}

// changeTerm makes m the successor of its own successor.
func (i *injector) changeTerm(m *member) {
	peer := simulator.Choose(i.listPeers(m)...)
	i.yieldLeadership(m, peer.peerAddress)
	time.Sleep(simulator.ChooseDuration(time.Millisecond, 200*time.Millisecond))
	i.yieldLeadership(peer, m.peerAddress)
}

// suspendLeader silences the followers until m ends its leader term, but not until it steps down. Its next leader
// term then starts in the same Raft term, with no entry between the two.
func (i *injector) suspendLeader(m *member) {
	for _, peer := range i.listPeers(m) {
		defer i.Cut(peer.Machine, m.Machine)()
	}
	time.Sleep(simulator.ChooseDuration(600*time.Millisecond, 850*time.Millisecond))
}

// startCutover moves slots away from the shard of m now, which a breakpoint needs.
func (i *injector) startCutover(m *member) {
	i.migrator.runMigration(i.lastSlot, i.chooseOtherShard(m.shard), false)
}

// loseEntriesInFlight lets the followers of m confirm reads, and then lose the entries that they have not written.
func (i *injector) loseEntriesInFlight(m *member) {
	if i.activeCount > 1 {
		return
	}
	for _, peer := range i.listPeers(m) {
		peer.StalledUntil = time.Now().Add(100 * time.Millisecond)
	}
	time.Sleep(90 * time.Millisecond)
	for _, peer := range i.listPeers(m) {
		defer i.Cut(m.Machine, peer.Machine)()
		peer.Process.Kill()
	}
	time.Sleep(2 * time.Second)
}

// startRelayedCutover makes the destination learn of the Handoff from a follower, while m may pause before it applies that.
func (i *injector) startRelayedCutover(m *member) {
	if i.activeCount == 1 {
		defer i.Cut(i.leaders[i.chooseOtherShard(m.shard)].Machine, m.Machine)()
		i.breakpoint = breakpoint{m, rand.IntN(8)}
		i.startCutover(m)
	}
}

// cancelCutover cancels an export that has paused, which may resume while the next one commits its Handoff.
func (i *injector) cancelCutover(m *member) {
	if i.activeCount > 1 {
		return
	}
	i.breakpoint = breakpoint{m, rand.IntN(6)}
	i.migrator.runMigration(i.lastSlot, i.chooseOtherShard(m.shard), true)
	for _, replica := range i.listReplicas(m.shard) {
		defer func(latency time.Duration) { replica.SyncLatency = latency }(replica.SyncLatency)
		replica.SyncLatency = 30 * time.Millisecond
	}
	i.startCutover(m)
}

func (i *injector) stallDisk(m *member) {
	m.StalledUntil = time.Now().Add(chooseFaultDuration())
	time.Sleep(time.Until(m.StalledUntil))
}

// fillDisk leaves less than the reserve, or nothing.
func (i *injector) fillDisk(m *member) {
	m.FreeBytes = simulator.Choose[uint64](0, 1<<20)
	m.mayFail = m.mayFail || m.FreeBytes == 0
	time.Sleep(2 * chooseFaultDuration())
	m.FreeSpace()
}

func (i *injector) emptyDisk(m *member) {
	m = i.victims[m.shard]
	i.keepDown(m, func() {
		m.Process.Kill()
		i.requireNoError(m.EraseDisk())
	})
}

func (i *injector) flipBit(m *member) {
	m = i.victims[m.shard]
	m.mayFail = true
	paths, _ := filepath.Glob(m.Name + simulator.Choose("/store/*.sst", "/store/*.sst", "/store/MANIFEST-*", "/log/*"))
	if paths == nil {
		return
	}
	path := simulator.Choose(paths...)
	if content, err := os.ReadFile(path); err == nil && len(content) > 0 {
		offset := rand.IntN(len(content))
		content[offset] ^= 1 << rand.IntN(8)
		i.Logf("flipping a bit at offset %d of %s", offset, path)
		i.requireNoError(os.WriteFile(path, content, 0o600))
	}
	if simulator.WithProbability(0.5) {
		i.keepDown(m, m.Process.Kill)
	}
}

func (i *injector) failReads(m *member) {
	m = i.victims[m.shard]
	m.mayFail, m.HasReadErrors = true, true
	time.Sleep(chooseFaultDuration())
	m.HasReadErrors = false
}

func (c *cluster) requireNoError(err error) {
	if err != nil {
		c.fail("%v", err)
	}
}
