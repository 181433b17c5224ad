package statuspage

import (
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Snapshot is what the page shows.
type Snapshot struct {
	Status     api.ClusterStatus
	Load       api.LoadReport
	Migrations []api.Migration
	// Events are in ascending order of time.
	Events []api.Event
	// LacksLeader means that no leader of the controllers answered, so Migrations is unknown.
	// LeaderLostAt is zero if the time of that loss is unknown.
	LacksLeader  bool
	LeaderLostAt time.Time
	// Problems say which of the other fields could not be read.
	Problems []string
}

// addShardLoad adds report, which is nil if the leader of shard did not answer, to Load and to shard.
func (s *Snapshot) addShardLoad(shard *api.ShardStatus, report *api.LoadReport) {
	if report == nil {
		s.Load.UnreachableShards = append(s.Load.UnreachableShards, shard.ID)
		return
	}
	s.Load.Slots, s.Load.Keys = append(s.Load.Slots, report.Slots...), append(s.Load.Keys, report.Keys...)
	for _, load := range report.Slots {
		shard.Load.Add(load.Rates, 1)
		shard.Load.StoredBytes += load.StoredBytes
	}
}

// probeUnreachableShards corrects Status for the shards that reported no load.
// Status rests on heartbeats, which outlast a crashed leader by seconds, so askMembers queries the replicas.
func (s *Snapshot) probeUnreachableShards(askMembers func(peerAddresses []string) health.Answers) {
	var shards []*api.ShardStatus
	var addresses []string
	for index := range s.Status.Shards {
		if shard := &s.Status.Shards[index]; slices.Contains(s.Load.UnreachableShards, shard.ID) {
			shards = append(shards, shard)
			for _, node := range shard.Replicas {
				addresses = append(addresses, node.PeerAddress)
			}
		}
	}
	answers := askMembers(addresses)
	for _, shard := range shards {
		applyAnswers(shard, answers)
		s.Status.IsReady = s.Status.IsReady && shard.IsServing
	}
}

// applyAnswers keeps shard serving only if a replica leads it and a majority answers.
func applyAnswers(shard *api.ShardStatus, answers health.Answers) {
	answerCount, leader := 0, ""
	for index := range shard.Replicas {
		node := &shard.Replicas[index]
		answer := answers[node.PeerAddress]
		if node.IsUnresponsive = answer == nil; answer == nil {
			continue
		}
		if answerCount++; answer.Leader == node.PeerAddress && answer.Term >= shard.Term {
			leader, shard.Term = node.ClientAddress, answer.Term
		}
	}
	shard.Leader, shard.IsServing = leader, shard.IsServing && leader != "" && answerCount > api.ReplicaCount/2
}
