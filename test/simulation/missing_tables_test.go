package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// The requests that carry an imported table, and that fetch one from a peer.
const tableRequest, fetchRequest = "/stream/transfer/v1/import", "/method/import.resend"

// loseLeaderWithMissingTables kills the leader of a shard while a follower, or both, lack tables of committed imports.
// Random faults reach that state too rarely.
func (s *schedule) loseLeaderWithMissingTables() {
	const destination = 1
	s.moveSlot(movingSlots[1], 1-destination)
	leader := s.findLeader(destination)
	followers := s.injector.listPeers(leader)
	rand.Shuffle(len(followers), func(a, b int) { followers[a], followers[b] = followers[b], followers[a] })
	var unblocks []func()
	for _, m := range s.listReplicas(destination) {
		unblocks = append(unblocks, s.BlockRequests(m.Machine, fetchRequest))
	}
	for index, lacking := range followers[:simulator.Choose(1, 2)] {
		unblock := s.BlockRequests(lacking.Machine, tableRequest)
		s.ResetAllConnections(lacking.Machine)
		s.moveSlot(movingSlots[index], destination)
		unblock()
	}
	if simulator.WithProbability(0.7) {
		// The follower that has the tables deletes them, because it cannot ask the other.
		unblocks = append(unblocks, s.Cut(followers[1].Machine, followers[0].Machine))
		time.Sleep(40 * time.Second)
	}
	if simulator.WithProbability(0.5) {
		// Only the follower that lacks tables can win the election.
		unblocks = append(unblocks, s.Cut(leader.Machine, followers[1].Machine))
		s.executeOperation(s.workload.groups[0], "INCRBY", counterKeys[0], "1")
	}
	leader.downCount++
	leader.Process.Kill()
	for _, unblock := range unblocks[api.ReplicaCount:] {
		unblock()
	}
	if time.Sleep(simulator.ChooseDuration(100*time.Millisecond, 3*time.Second)); simulator.WithProbability(0.5) {
		s.injector.terminateMember(simulator.Choose(followers...))
	}
	for _, unblock := range unblocks[:api.ReplicaCount] {
		unblock()
	}
	s.requireWrites()
	leader.downCount--
}

func (s *schedule) moveSlot(id slot.ID, destination api.ShardID) {
	s.waitUntil("a slot has moved", func(ctx context.Context) error {
		_, startErr := s.admin.StartMigrations(ctx, slot.NewSet(id), destination, api.PolicyThrottle)
		if shard, err := s.admin.GetShard(ctx, destination); err != nil || !shard.Slots.Contains(id) {
			return errors.Join(errors.New("the destination does not own it"), startErr, err)
		}
		return nil
	})
}

func (s *schedule) findLeader(shard api.ShardID) *member {
	return s.findNode(s.waitUntilHealthy().Shards[shard].Leader)
}
