package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const leaderMoveEvent, lacksSuccessor = "moving a leader", "has a successor"

func init() {
	registerFeature(feature{
		name: "leader balancing", share: 0.08,
		faults:    []fault{slowDiskFault},
		configure: func(s *settings) { s.enableFeature("machines") },
		profiles: map[string]func(*settings){"leader balancing": func(s *settings) {
			s.faults = []fault{slowDiskFault, controllerFailureFault, simulator.Choose(faults...), simulator.Choose(faults...)}
			s.faultInterval = 2 * time.Second
		}},
		checkFinalState: (*schedule).checkSuccessors,
		requiredEvents:  []string{leaderMoveEvent},
		mutants: []mutant{
			{"a new leader gets no successor", "leader balancing", lacksSuccessor, []edit{
				{"controller/leader_balancing.go", "!shard.acceptsSuccessor ||", "shard.Term > 2 || !shard.acceptsSuccessor ||"},
			}},
		},
	})
}

// checkSuccessors requires that the controllers designate a follower for each leader, whatever has happened to either.
func (s *schedule) checkSuccessors() {
	s.waitUntil("each shard "+lacksSuccessor, func(ctx context.Context) error {
		status, err := s.admin.GetStatus(ctx)
		for _, shard := range status.Shards {
			if !slices.ContainsFunc(shard.Replicas, func(node api.NodeStatus) bool {
				return node.ClientAddress == shard.Successor && node.Role == api.RoleFollower
			}) {
				return fmt.Errorf("the status is %+v", shard)
			}
		}
		return err
	})
}
