// Package injector injects random faults into the processes, disks and links of a local cluster.
// It checks nothing, so workloads with independent checkers can share it.
package injector

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
	"github.com/slotkv/slotkv/internal/tools/peerproxy"
)

const (
	// CallTimeout bounds one attempt of a call during faults.
	CallTimeout = 2 * time.Second
	// RecoveryTimeout is the time after which a lack of progress is a violation.
	RecoveryTimeout = 90 * time.Second

	concurrentFaultCount = 2
	minFaultDuration     = 50 * time.Millisecond
	// maxFaultDuration is well above the election timeout.
	maxFaultDuration = 2500 * time.Millisecond
	maxFaultGap      = time.Second
	// writeDrainTime lets the last leases expire and be swept.
	writeDrainTime = 750 * time.Millisecond
	lockRetryDelay = 10 * time.Millisecond
)

// Probe selects the operations of a client that sends to one node.
type Probe int

// The probes.
const (
	ProbeReads Probe = iota
	ProbeAll
)

// Record describes a fault that has ended.
type Record struct {
	Name, Detail      string
	StartedAt         time.Time
	IsDuringMigration bool
	// LostWriteCount is the number of unsynced file writes that the fault undid.
	LostWriteCount int
}

// Injector injects the faults. Its caller sets the exported fields, and then calls Prepare.
type Injector struct {
	Cluster   *localcluster.Cluster
	Network   *peerproxy.Network
	Client    *admin.Client
	GetStatus func() *api.ClusterStatus
	// Each fault lasts up to one of MaxDurations. The default is 2.5 s.
	MaxDurations []time.Duration
	OnFault      func(Record)
	// SuspendWrites stops the workload's writes, at least those to nodes.
	SuspendWrites func(nodes []*localcluster.Process) (resume func())
	// ProbeNodes starts one client for each node and probe. Clients that follow
	// redirects cannot exercise both sides of a fault, because they soon all wait for a target.
	ProbeNodes func(ctx context.Context, nodes []*localcluster.Process, probes ...Probe) (stop func())
	// PickMigrationOffset, if set, makes each fault wait for a tracked migration, and then for the returned delay.
	PickMigrationOffset func(*rand.Rand) time.Duration
	// IsWorstCase replaces the random choices by those that expose a bug soonest. It needs WriteAndReadBack,
	// which calls inject between an acknowledged write to shard and a read of it.
	IsWorstCase      bool
	WriteAndReadBack func(ctx context.Context, shard int, inject func() error) error

	kinds      []faultKind
	raftGroups []*raftGroup
	// routers is no Raft group, but also admits one fault at a time.
	routers raftGroup
}

// Prepare selects the named faults, or all, and must precede the start of the cluster.
// hasHooks tells whether the cluster's binary has the failpoints tag.
func (i *Injector) Prepare(names []string, hasHooks bool) (err error) {
	if i.raftGroups = listRaftGroups(i.Cluster); i.IsWorstCase {
		// Only a fault of a shard can change an answer.
		i.raftGroups = i.raftGroups[1:]
	}
	if i.MaxDurations == nil {
		i.MaxDurations = []time.Duration{maxFaultDuration}
	}
	for _, p := range i.Cluster.Processes {
		p.Environment = []string{faulthook.DirectoryVariable + "=" + i.getHookDirectory(p)}
	}
	i.kinds, err = selectFaultKinds(names, hasHooks)
	i.routers.processes = i.Cluster.ListRouters()
	i.kinds = slices.DeleteFunc(i.kinds, func(kind faultKind) bool { return kind.targetsRouters && len(i.routers.processes) == 0 })
	return err
}

func (i *Injector) getHookDirectory(p *localcluster.Process) string {
	return i.Cluster.GetDataDirectory(p) + ".faults"
}

// InjectUntil overlaps faults on different Raft groups until isDone, and returns with all of them healed.
// It goes through the kinds in random order, so that a short run sees each of them.
func (i *Injector) InjectUntil(ctx context.Context, random *rand.Rand, isDone func() bool) error {
	group, ctx := errgroup.WithContext(ctx)
	for range min(concurrentFaultCount, len(i.raftGroups)) {
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		group.Go(func() error {
			for {
				for _, index := range random.Perm(len(i.kinds)) {
					if err := clock.Sleep(ctx, PickDuration(random, 0, maxFaultGap)); err != nil || isDone() {
						return err
					}
					if err := i.injectFault(ctx, i.kinds[index], random); err != nil {
						return fmt.Errorf("fault %s: %w", i.kinds[index].name, err)
					}
				}
			}
		})
	}
	return group.Wait()
}

func (i *Injector) injectFault(ctx context.Context, kind faultKind, random *rand.Rand) error {
	groupCount := PickRandom(random, []int{1, 1, 1, 2, 2, len(i.raftGroups)})
	if kind.destroysData || i.IsWorstCase {
		groupCount = 1
	}
	f := &fault{Injector: i, random: random}
	zoneIndex := 0
	switch {
	case kind.targetsRouters:
		i.routers.Lock()
		f.groups = []*raftGroup{&i.routers}
	case kind.targetsZone:
		f.groups, zoneIndex = i.raftGroups, random.IntN(api.ReplicaCount)
		for _, group := range f.groups {
			group.Lock()
		}
	default:
		f.groups = i.lockGroups(random, groupCount)
	}
	f.duration = PickDuration(random, minFaultDuration, PickRandom(random, i.MaxDurations))
	if i.IsWorstCase {
		f.duration = maxFaultDuration
	}
	for _, group := range f.groups {
		defer group.Unlock()
	}
	for _, group := range f.groups {
		if err := i.Cluster.CheckRunning(group.processes); err != nil {
			return err
		}
		if kind.destroysData {
			if err := i.waitForFullStrength(ctx, group); err != nil {
				return err
			}
		}
		if kind.targetsZone {
			f.targets = append(f.targets, group.processes[zoneIndex%len(group.processes)])
		} else {
			f.targets = append(f.targets, f.pickTargets(group, kind)...)
		}
	}
	if i.PickMigrationOffset != nil && !kind.targetsRouters {
		f.waitForMigration(ctx)
	}
	startedAt, isDuringMigration := time.Now(), f.hasMigration()
	err := kind.inject(f, ctx)
	var names []string
	for _, target := range f.targets {
		names = append(names, target.Name)
	}
	i.OnFault(Record{kind.name, strings.Join(append(names, f.notes...), " "), startedAt, isDuringMigration, f.lostWriteCount})
	if err == nil && kind.destroysData {
		err = i.waitForFullStrength(ctx, f.groups[0])
	}
	return err
}

// RetryUntilRecovered calls attempt, with CallTimeout each time, until it succeeds or RecoveryTimeout has passed.
func RetryUntilRecovered(ctx context.Context, attempt func(context.Context) error) error {
	return clock.Retry(ctx, RecoveryTimeout, 50*time.Millisecond, func() error {
		ctx, cancel := context.WithTimeout(ctx, CallTimeout)
		defer cancel()
		return attempt(ctx)
	})
}

// PickRandom returns one of choices.
func PickRandom[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }

// PickDuration returns a duration in [shortest, longest).
func PickDuration(random *rand.Rand, shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(random.Int64N(int64(longest-shortest)))
}
