package injector

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

// fault is one injection. It ends with its targets running and connected.
type fault struct {
	*Injector
	random   *rand.Rand
	groups   []*raftGroup
	targets  []*localcluster.Process
	duration time.Duration
	notes    []string
	// lostWriteCount is for Record.
	lostWriteCount int
}

func (f *fault) hasMigration() bool {
	return slices.ContainsFunc(f.groups, func(group *raftGroup) bool { return group.migrationCount.Load() > 0 })
}

// waitForMigration aims the fault at a migration of its groups, which are idle most of the time.
func (f *fault) waitForMigration(ctx context.Context) {
	for deadline := time.Now().Add(maxFaultGap); !f.hasMigration() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
		if f.hasMigration() {
			_ = clock.Sleep(ctx, f.PickMigrationOffset(f.random))
		}
	}
}

// pickTargets returns the leader half of the time, and otherwise a follower, a majority or the whole group.
func (f *fault) pickTargets(group *raftGroup, kind faultKind) []*localcluster.Process {
	if kind.targetsRouters {
		return []*localcluster.Process{PickRandom(f.random, group.processes)}
	}
	leader := group.findLeader(f.GetStatus())
	followers := localcluster.ExcludeProcesses(group.processes, leader)
	follower := PickRandom(f.random, followers)
	choices := [][]*localcluster.Process{{leader}, {follower}}
	if !kind.destroysData {
		choices = append(choices, choices[0], choices[0], choices[0], followers, []*localcluster.Process{leader, follower}, group.processes)
	}
	return PickRandom(f.random, choices)
}

func (f *fault) addNote(format string, arguments ...any) {
	f.notes = append(f.notes, "("+fmt.Sprintf(format, arguments...)+")")
}

// hold lets the fault last. A cancelled run still undoes the fault.
func (f *fault) hold(ctx context.Context) { _ = clock.Sleep(ctx, f.duration) }

// restart kills processes, changes their disks and starts them again.
func (f *fault) restart(ctx context.Context, processes []*localcluster.Process, changeDisk func(*localcluster.Process) error) error {
	if err := f.Cluster.Kill(processes...); err != nil {
		return err
	}
	for _, p := range processes {
		if err := errors.Join(faulthook.SealJournals(f.getHookDirectory(p)), changeDisk(p)); err != nil {
			return err
		}
	}
	f.hold(ctx)
	return f.Cluster.Start(processes...)
}

func keepDisk(*localcluster.Process) error { return nil }

func (f *fault) kill(ctx context.Context) error { return f.restart(ctx, f.targets, keepDisk) }

func (f *fault) terminate(ctx context.Context) error {
	return errors.Join(f.Cluster.Stop(f.targets...), f.kill(ctx))
}

func (f *fault) suspendWrites(ctx context.Context) (resume func()) {
	resume = f.SuspendWrites(f.targets)
	_ = clock.Sleep(ctx, writeDrainTime)
	return resume
}

func (f *fault) cutPower(ctx context.Context) error {
	if f.IsWorstCase {
		return f.cutPowerAfterWrite(ctx)
	}
	return f.loseUnsyncedWrites(ctx, f.random)
}

// cutPowerAfterWrite makes an acknowledged write the last batch of every replica, cuts the power of all,
// and reads the write before another replaces it. Under load the last batch is rarely acknowledged.
func (f *fault) cutPowerAfterWrite(ctx context.Context) error {
	f.targets, f.duration = f.groups[0].processes, minFaultDuration
	defer f.suspendWrites(ctx)()
	return f.WriteAndReadBack(ctx, f.groups[0].shard, func() error { return f.loseUnsyncedWrites(ctx, nil) })
}

func (f *fault) loseUnsyncedWrites(ctx context.Context, random *rand.Rand) error {
	return f.restart(ctx, f.targets, func(p *localcluster.Process) error {
		lostCount, err := faulthook.LoseUnsyncedWrites(f.getHookDirectory(p), random)
		f.lostWriteCount += lostCount
		return errors.Join(err, replica.RemoveDurabilityMarkers(f.Cluster.GetDataDirectory(p)))
	})
}

// pause sometimes keeps the targets cut off after they resume, so that a deposed leader does not learn of its successor.
func (f *fault) pause(ctx context.Context) error {
	f.pauseAndResume(ctx, f.random.IntN(2) == 0, ProbeReads, ProbeAll)
	return nil
}

func (f *fault) pauseRouter(ctx context.Context) error {
	f.Cluster.Pause(f.targets...)
	f.hold(ctx)
	f.Cluster.Resume(f.targets...)
	return nil
}

// deposeIdleLeader is the case in which only the read quorum prevents a stale
// read. In any other, a write that cannot commit holds up the later reads.
func (f *fault) deposeIdleLeader(ctx context.Context) error {
	f.targets, f.duration = nil, maxFaultDuration*2/3
	for _, group := range f.groups {
		f.targets = append(f.targets, group.findLeader(f.GetStatus()))
	}
	defer f.suspendWrites(ctx)()
	f.pauseAndResume(ctx, true, ProbeReads)
	return nil
}

func (f *fault) pauseAndResume(ctx context.Context, resumesInPartition bool, probes ...Probe) {
	f.Cluster.Pause(f.targets...)
	if resumesInPartition {
		// The partition precedes the election, whose messages would otherwise wait in the targets' socket buffers.
		f.addNote("resumed in a partition")
		defer f.Network.Partition(f.Cluster.SplitPeerAddresses(f.targets...))()
	}
	defer f.ProbeNodes(ctx, f.listBystanders(), ProbeAll)()
	f.hold(ctx)
	defer f.ProbeNodes(ctx, f.targets, probes...)()
	f.Cluster.Resume(f.targets...)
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
