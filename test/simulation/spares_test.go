package simulation

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const joinEvent, repairEvent, reuseEvent = "a spare joins a shard", "a replica that is down is replaced", "a replica moves to another shard"

var (
	replacementFault = fault{"replacement", (*injector).replaceReplica}
	longOutageFault  = fault{"long outage", (*injector).killUntilRepairIsDue}
)

func init() {
	registerFeature(feature{
		name: "spares", share: 0.2,
		faults: []fault{replacementFault, longOutageFault},
		// A client cannot know which shard a node has flushed.
		configure: func(s *settings) { s.spareCount, s.flushes = simulator.Choose(1, 2), false },
		profiles: map[string]func(*settings){"replacement": func(s *settings) {
			s.faults = []fault{replacementFault, replacementFault, simulator.Choose(longOutageFault, simulator.Choose(faults...))}
			s.faultInterval, s.breakpointShare = 500*time.Millisecond, 0
		}},
		start: func(s *schedule) {
			s.setRepairDelay(simulator.ChooseDuration(100*time.Millisecond, 2*time.Second))
			go s.trackAssignments()
		},
		stop:           func(s *schedule) { s.setRepairDelay(0) },
		pausedPackages: []string{"node/controllerclient"},
		requiredEvents: []string{joinEvent},
		mutants: []mutant{
			{"a released node keeps its replica", "replacement", "open the replica of shard", []edit{
				{"node/controllerclient/assignment.go", "return a.config.Host.DestroyShard()", "return nil"},
			}},
			{"a retiring leader stays in its group", "replacement", outage, []edit{
				{"raft/core/joint_change.go", "return membershipChange{memberID: leaderID}, true", "return membershipChange{}, false"},
			}},
		},
	})
}

func (s *schedule) setRepairDelay(delay time.Duration) {
	s.waitUntil("the repair delay is set", func(ctx context.Context) error {
		current, err := admin.CallController(ctx, s.admin, api.GetSettings, api.Empty{})
		if err == nil {
			current.RepairDelay = delay
			_, err = admin.CallController(ctx, s.admin, api.UpdateSettings, api.UpdateSettingsRequest{Settings: current})
		}
		return err
	})
}

// trackAssignments lets the clients and the faults follow the replacements.
func (c *cluster) trackAssignments() {
	for ; ; time.Sleep(200 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		status, err := c.admin.GetStatus(ctx)
		cancel()
		if err == nil {
			c.applyAssignments(status)
		}
	}
}

// applyAssignments divides the nodes into replicas and spares. A former replica keeps the number of its last shard.
func (c *cluster) applyAssignments(status api.ClusterStatus) {
	var replicas []*member
	for _, shard := range status.Shards {
		for _, replica := range shard.Replicas {
			m := c.findNode(replica.ClientAddress)
			if m.shard == noShard {
				c.recordEvent(joinEvent)
			} else if m.shard != shard.ID {
				c.recordEvent(reuseEvent)
			}
			m.shard, replicas = shard.ID, append(replicas, m)
		}
	}
	isReplica := func(m *member) bool { return slices.Contains(replicas, m) }
	if slices.ContainsFunc(c.nodes, func(m *member) bool { return m.downCount > 0 && !isReplica(m) }) {
		c.recordEvent(repairEvent)
	}
	c.nodes, c.spares = replicas, slices.DeleteFunc(slices.Concat(c.nodes, c.spares), isReplica)
}

// replaceReplica ignores a refusal, because all spares may be in use.
func (i *injector) replaceReplica(m *member) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	_, err := admin.CallController(ctx, i.admin, api.ReplaceReplica, api.ReplaceReplicaRequest{RequestID: rand.Text(), Node: m.peerAddress})
	i.Logf("the replacement of %s returned %v", m.Name, err)
}

func (i *injector) killUntilRepairIsDue(m *member) {
	i.keepDown(m, func() {
		m.Process.Kill()
		time.Sleep(4 * api.FollowerHeartbeatInterval)
	})
}
