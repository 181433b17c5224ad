package injector

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// raftGroup is a shard or the controllers. Its mutex admits one fault at a time.
type raftGroup struct {
	sync.Mutex
	// shard is localcluster.NoShard for the controllers.
	shard     int
	processes []*localcluster.Process
	// migrationCount is the number of running migrations in which the group takes part.
	migrationCount atomic.Int32
}

func listRaftGroups(cluster *localcluster.Cluster) []*raftGroup {
	groups := []*raftGroup{{shard: localcluster.NoShard, processes: cluster.ListControllers()}}
	for shard := range cluster.ShardCount {
		groups = append(groups, &raftGroup{shard: shard, processes: cluster.ListShardNodes(shard)})
	}
	return groups
}

// TrackMigration aims faults at the source, the destination and the controllers of migration, until untrack is called.
func (i *Injector) TrackMigration(migration api.Migration) (untrack func()) {
	add := func(delta int32) {
		for _, group := range i.raftGroups {
			if slices.Contains([]int{localcluster.NoShard, int(migration.Source), int(migration.Destination)}, group.shard) {
				group.migrationCount.Add(delta)
			}
		}
	}
	add(1)
	return func() { add(-1) }
}

// lockGroups locks between 1 and count groups that no other fault is using.
func (i *Injector) lockGroups(random *rand.Rand, count int) (locked []*raftGroup) {
	for len(locked) == 0 {
		for _, index := range random.Perm(len(i.raftGroups)) {
			if group := i.raftGroups[index]; len(locked) < count && group.TryLock() {
				locked = append(locked, group)
			}
		}
		if len(locked) == 0 {
			time.Sleep(lockRetryDelay)
		}
	}
	return locked
}

// findLeader returns the leader in the latest status, which may be out of date.
func (g *raftGroup) findLeader(status *api.ClusterStatus) *localcluster.Process {
	var address string
	if g.shard != localcluster.NoShard {
		address = status.Shards[g.shard].Leader
	} else if index := slices.IndexFunc(status.Controllers, func(c api.ControllerStatus) bool { return c.IsLeader }); index >= 0 {
		address = status.Controllers[index].Address
	}
	return cmp.Or((&localcluster.Manifest{Processes: g.processes}).FindProcess(address), g.processes[0])
}

func (g *raftGroup) countVoters(status api.ClusterStatus) (count int) {
	if g.shard == localcluster.NoShard {
		for _, controller := range status.Controllers {
			if controller.IsVoter {
				count++
			}
		}
		return count
	}
	for _, node := range status.Shards[g.shard].Replicas {
		isVoter := node.Role == api.RoleLeader || node.Role == api.RoleFollower
		if isVoter && !node.IsDown && node.AppliedIndex > 0 && status.Shards[g.shard].IsServing {
			count++
		}
	}
	return count
}

// waitForFullStrength returns once all replicas of g have been voters for longer than a status can be stale.
func (i *Injector) waitForFullStrength(ctx context.Context, g *raftGroup) error {
	const stableTime = 2*api.HeartbeatInterval + 500*time.Millisecond
	completeSince := time.Now()
	return RetryUntilRecovered(ctx, func(ctx context.Context) error {
		status, err := i.Client.GetStatus(ctx)
		if err == nil && g.countVoters(status) != len(g.processes) {
			err = fmt.Errorf("the group of %s has %d voters; warnings: %q", g.processes[0].Name, g.countVoters(status), status.Warnings)
			completeSince = time.Now()
		}
		if err == nil && time.Since(completeSince) < stableTime {
			err = fmt.Errorf("the group of %s keeps losing voters", g.processes[0].Name)
		}
		return err
	})
}

// WatchStatus reads the status until ctx ends. The result returns the latest one, so that its callers never wait for the controller.
func WatchStatus(ctx context.Context, client *admin.Client) (getStatus func() *api.ClusterStatus, err error) {
	var latest atomic.Pointer[api.ClusterStatus]
	refresh := func(ctx context.Context) error {
		status, err := client.GetStatus(ctx)
		if err == nil {
			latest.Store(&status)
		}
		return err
	}
	if err := refresh(ctx); err != nil {
		return nil, err
	}
	go func() {
		for clock.Sleep(ctx, 100*time.Millisecond) == nil {
			callContext, cancel := context.WithTimeout(ctx, CallTimeout/4)
			_ = refresh(callContext) // The controllers may be the target of a fault.
			cancel()
		}
	}()
	return latest.Load, nil
}
