package statuspage

import (
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// LoadTimeout bounds the wait for a shard that has failed since its last heartbeat.
const LoadTimeout = 750 * time.Millisecond

// Snapshot is what the page shows.
type Snapshot struct {
	Status     api.ClusterStatus
	Load       api.LoadReport
	Migrations []api.Migration
	// Problems say which of the other fields could not be read.
	Problems []string
}

// ProbeUnreachableShards corrects Status for the shards that count as serving but reported no load.
// Status rests on heartbeats, which outlast a crashed leader by seconds, so askMembers queries the replicas.
func (s *Snapshot) ProbeUnreachableShards(askMembers func(peerAddresses []string) health.Answers) {
	var shards []*api.ShardStatus
	var addresses []string
	for index := range s.Status.Shards {
		if shard := &s.Status.Shards[index]; shard.IsServing && slices.Contains(s.Load.UnreachableShards, shard.ID) {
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

// applyAnswers counts shard as serving if a replica leads it and a majority answers.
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
	shard.Leader, shard.IsServing = leader, leader != "" && answerCount > api.ReplicaCount/2
}
