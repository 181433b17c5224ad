package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
	"github.com/slotkv/slotkv/internal/tools/chaos/history"
)

const (
	injectorCount    = 2
	minFaultDuration = 50 * time.Millisecond
	// maxFaultDuration is well above the election timeout.
	maxFaultDuration = 2500 * time.Millisecond
	maxFaultGap      = time.Second
	// writeDrainTime lets the last leases expire and be swept.
	writeDrainTime = 750 * time.Millisecond
	maxClockJump   = time.Hour
)

type faultKind struct {
	name string
	// needsHooks marks a fault that needs a binary built with the failpoints tag.
	needsHooks bool
	// destroysData limits the fault to one replica of a group at full strength. Any other fault may hit a majority.
	destroysData bool
	inject       func(*fault, context.Context) error
}

var faultKinds = []faultKind{
	{name: "kill", inject: (*fault).kill},
	{name: "pause", inject: (*fault).pause},
	{name: "stale-leader", inject: (*fault).deposeIdleLeader},
	{name: "partition", inject: (*fault).partition},
	{name: "one-way-partition", inject: (*fault).partitionOneWay},
	{name: "link", inject: (*fault).failLink},
	{name: "one-way-link", inject: (*fault).failLinkOneWay},
	{name: "power-loss", needsHooks: true, inject: (*fault).cutPower},
	{name: "empty-disk", destroysData: true, inject: (*fault).emptyDisk},
	{name: "old-disk", destroysData: true, inject: (*fault).restoreOldDisk},
	{name: "clock-jump", needsHooks: true, inject: (*fault).jumpClock},
}

// ListFaultNames returns the names of all faults.
func ListFaultNames() (names []string) {
	for _, kind := range faultKinds {
		names = append(names, kind.name)
	}
	return names
}

// selectFaultKinds returns the named kinds, or without names all that this binary supports.
func selectFaultKinds(names []string) (kinds []faultKind, err error) {
	if len(names) == 0 {
		return slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return kind.needsHooks && !faulthook.IsEnabled }), nil
	}
	for _, name := range names {
		index := slices.Index(ListFaultNames(), strings.ToLower(name))
		if index < 0 {
			return nil, fmt.Errorf("unknown fault %q, expected one of %s", name, strings.Join(ListFaultNames(), ", "))
		}
		if faultKinds[index].needsHooks && !faulthook.IsEnabled {
			return nil, fmt.Errorf("fault %s needs a binary built with -tags failpoints", name)
		}
		kinds = append(kinds, faultKinds[index])
	}
	return kinds, nil
}

// fault is one injection. It ends with its targets running and connected.
type fault struct {
	*run
	random   *rand.Rand
	groups   []*raftGroup
	targets  []*localcluster.Process
	duration time.Duration
	notes    []string
}

// injectUntilDone goes through the kinds in random order, so that a short run sees each of them.
func (r *run) injectUntilDone(ctx context.Context) error {
	for random := r.newRandom(); ; {
		for _, index := range random.Perm(len(r.faultKinds)) {
			if err := clock.Sleep(ctx, pickDuration(random, 0, maxFaultGap)); err != nil || r.isDone() {
				return err
			}
			if err := r.injectFault(ctx, r.faultKinds[index], random); err != nil {
				return fmt.Errorf("fault %s: %w", r.faultKinds[index].name, err)
			}
		}
	}
}

func (r *run) injectFault(ctx context.Context, kind faultKind, random *rand.Rand) error {
	groupCount := pickRandom(random, []int{1, 1, 1, 2, 2, len(r.raftGroups)})
	if kind.destroysData || r.config.IsWorstCase {
		groupCount = 1
	}
	f := &fault{run: r, random: random, groups: r.lockGroups(random, groupCount), duration: pickDuration(random, minFaultDuration, maxFaultDuration)}
	if r.config.IsWorstCase {
		f.duration = maxFaultDuration
	}
	for _, group := range f.groups {
		defer group.Unlock()
	}
	for _, group := range f.groups {
		if err := r.cluster.CheckRunning(group.processes); err != nil {
			return err
		}
		if kind.destroysData {
			if err := r.waitForFullStrength(ctx, group); err != nil {
				return err
			}
		}
		f.targets = append(f.targets, f.pickTargets(group, kind)...)
	}
	f.waitForMigration(ctx)
	startedAt, isDuringMigration := time.Now(), f.hasMigration()
	err := kind.inject(f, ctx)
	var names []string
	for _, target := range f.targets {
		names = append(names, target.Name)
	}
	r.recordEvent(kind.name, strings.Join(append(names, f.notes...), " "), startedAt)
	r.updateReport(func(report *Report) {
		report.Faults[kind.name]++
		if isDuringMigration {
			report.MidMigrationFaultCount++
		}
	})
	if err == nil && kind.destroysData {
		err = r.waitForFullStrength(ctx, f.groups[0])
	}
	return err
}

func (f *fault) hasMigration() bool {
	return slices.ContainsFunc(f.groups, func(group *raftGroup) bool { return group.migrationCount.Load() > 0 })
}

// waitForMigration aims the fault at a migration of its groups, which are idle most of the time.
func (f *fault) waitForMigration(ctx context.Context) {
	for deadline := time.Now().Add(maxFaultGap); !f.hasMigration() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
		if f.hasMigration() {
			_ = clock.Sleep(ctx, f.pickMigrationOffset(f.random))
		}
	}
}

// pickTargets returns the leader half of the time, and otherwise a follower, a majority or the whole group.
func (f *fault) pickTargets(group *raftGroup, kind faultKind) []*localcluster.Process {
	leader := group.findLeader(f.status.Load())
	followers := localcluster.ExcludeProcesses(group.processes, leader)
	follower := pickRandom(f.random, followers)
	choices := [][]*localcluster.Process{{leader}, {follower}}
	if !kind.destroysData {
		choices = append(choices, choices[0], choices[0], choices[0], followers, []*localcluster.Process{leader, follower}, group.processes)
	}
	return pickRandom(f.random, choices)
}

func (f *fault) addNote(format string, arguments ...any) {
	f.notes = append(f.notes, "("+fmt.Sprintf(format, arguments...)+")")
}

// hold lets the fault last. A cancelled run still undoes the fault.
func (f *fault) hold(ctx context.Context) { _ = clock.Sleep(ctx, f.duration) }

// restart kills processes, changes their disks and starts them again.
func (f *fault) restart(ctx context.Context, processes []*localcluster.Process, changeDisk func(*localcluster.Process) error) error {
	if err := f.cluster.Kill(processes...); err != nil {
		return err
	}
	for _, p := range processes {
		if err := errors.Join(faulthook.SealJournals(f.getHookDirectory(p)), changeDisk(p)); err != nil {
			return err
		}
	}
	f.hold(ctx)
	return f.cluster.Start(processes...)
}

func keepDisk(*localcluster.Process) error { return nil }

func (f *fault) kill(ctx context.Context) error { return f.restart(ctx, f.targets, keepDisk) }

func (f *fault) cutPower(ctx context.Context) error {
	if f.config.IsWorstCase {
		return f.cutPowerAfterWrite(ctx)
	}
	return f.loseUnsyncedWrites(ctx, f.random)
}

// cutPowerAfterWrite makes an acknowledged write the last batch of every replica, cuts the power of all,
// and reads the write before another replaces it. Under load the last batch is rarely acknowledged.
func (f *fault) cutPowerAfterWrite(ctx context.Context) error {
	defer f.session.Workload.SuspendWrites()()
	_ = clock.Sleep(ctx, writeDrainTime)
	c := f.newClient("")
	defer c.connections.Close()
	var id slot.ID
	err := retryUntilRecovered(ctx, func(context.Context) error {
		slots := f.listHistorySlots(f.status.Load().Shards[f.groups[0].shard].Slots)
		if len(slots) == 0 {
			return fmt.Errorf("shard %d owns no recorded slot", f.groups[0].shard)
		}
		id = pickRandom(f.random, slots)
		return c.requireOperation(id, history.WriteRegister)
	})
	if f.targets, f.duration = f.groups[0].processes, minFaultDuration; err == nil {
		err = f.loseUnsyncedWrites(ctx, nil)
	}
	if err != nil {
		return err
	}
	return retryUntilRecovered(ctx, func(context.Context) error { return c.requireOperation(id, history.ReadRegister) })
}

func (f *fault) loseUnsyncedWrites(ctx context.Context, random *rand.Rand) error {
	return f.restart(ctx, f.targets, func(p *localcluster.Process) error {
		lostCount, err := faulthook.LoseUnsyncedWrites(f.getHookDirectory(p), random)
		f.updateReport(func(report *Report) { report.LostWriteCount += lostCount })
		return errors.Join(err, replica.RemoveDurabilityMarkers(f.cluster.GetDataDirectory(p)))
	})
}

// pause sometimes keeps the targets cut off after they resume, so that a deposed leader does not learn of its successor.
func (f *fault) pause(ctx context.Context) error {
	f.pauseAndResume(ctx, f.random.IntN(2) == 0, readActions, randomActions)
	return nil
}

// deposeIdleLeader is the case in which only the read quorum prevents a stale
// read. In any other, a write that cannot commit holds up the later reads.
func (f *fault) deposeIdleLeader(ctx context.Context) error {
	defer f.session.Workload.SuspendWrites()()
	_ = clock.Sleep(ctx, writeDrainTime)
	f.targets, f.duration = nil, maxFaultDuration*2/3
	for _, group := range f.groups {
		f.targets = append(f.targets, group.findLeader(f.status.Load()))
	}
	f.pauseAndResume(ctx, true, readActions)
	return nil
}

func (f *fault) pauseAndResume(ctx context.Context, resumesInPartition bool, targetActions ...[]history.Action) {
	f.cluster.Pause(f.targets...)
	defer f.probeNodes(ctx, f.listBystanders(), randomActions)()
	f.hold(ctx)
	if resumesInPartition {
		f.addNote("resumed in a partition")
		defer f.network.Partition(f.cluster.SplitPeerAddresses(f.targets...))()
	}
	defer f.probeNodes(ctx, f.targets, targetActions...)()
	f.cluster.Resume(f.targets...)
	f.duration /= 2
	f.hold(ctx)
}

// listBystanders returns the other replicas of the targets' groups.
func (f *fault) listBystanders() (bystanders []*localcluster.Process) {
	for _, group := range f.groups {
		bystanders = append(bystanders, localcluster.ExcludeProcesses(group.processes, f.targets...)...)
	}
	return bystanders
}

// partition cuts the targets off from all other processes, or from a random half of them.
func (f *fault) partition(ctx context.Context) error {
	targets, others := f.cluster.SplitPeerAddresses(f.targets...)
	if f.random.IntN(3) == 0 {
		others = slices.DeleteFunc(others, func(string) bool { return f.random.IntN(2) == 0 })
		f.addNote("only from %s", others)
	}
	defer f.probeNodes(ctx, f.targets, readActions, randomActions)()
	defer f.probeNodes(ctx, f.listBystanders(), randomActions)()
	defer f.network.Partition(targets, others)()
	f.hold(ctx)
	return nil
}

func (f *fault) partitionOneWay(ctx context.Context) error {
	senders, receivers := f.cluster.SplitPeerAddresses(f.targets...)
	direction := "outbound"
	if f.random.IntN(2) == 0 {
		senders, receivers, direction = receivers, senders, "inbound"
	}
	f.addNote("%s", direction)
	defer f.probeNodes(ctx, f.targets, readActions, randomActions)()
	defer f.probeNodes(ctx, f.listBystanders(), randomActions)()
	defer f.network.Block(senders, receivers)()
	f.hold(ctx)
	return nil
}

// jumpClock leaves the offset in force until the next jump of the same process.
func (f *fault) jumpClock(context.Context) (err error) {
	for _, target := range f.targets {
		limit := pickRandom(f.random, []time.Duration{time.Second, maxClockJump})
		offset := pickDuration(f.random, -limit, limit).Round(time.Millisecond)
		f.addNote("%s", offset)
		err = errors.Join(err, faulthook.ShiftClock(f.getHookDirectory(target), offset))
	}
	return err
}

// probeNodes starts one client for each node and list of actions, on the slots of the node's shard.
// Ordinary clients cannot exercise both sides of a fault, because they soon all wait for a target.
func (f *fault) probeNodes(ctx context.Context, processes []*localcluster.Process, actionLists ...[]history.Action) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var probes sync.WaitGroup
	for _, p := range processes {
		if p.Kind != localcluster.KindNode {
			continue
		}
		slots := f.listHistorySlots(f.status.Load().Shards[p.Shard].Slots)
		if len(slots) == 0 {
			continue
		}
		for _, actions := range actionLists {
			probes.Go(func() { f.newClient(p.ClientAddress).sendUntilCancelled(ctx, slots, actions, retryDelay) })
		}
	}
	return func() {
		cancel()
		probes.Wait()
	}
}
