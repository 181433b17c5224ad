package shard

import "github.com/slotkv/slotkv/internal/redis/command"

// CountQuorumFollowers returns the least number of followers that hold the effects of the running
// request, and of all earlier ones, once its commit future is confirmed. It must be called from Request.Run.
func CountQuorumFollowers(c *command.Context) int64 {
	c.Host.RequireLeader()
	voterCount := 0
	for _, voters := range c.Host.(*execution).leader.shard.GetReplica().GetStatus().ListVoterSets() {
		voterCount = max(voterCount, len(voters))
	}
	return int64(voterCount / 2)
}

// GetAcknowledgedIndex returns an index that covers every acknowledged write. The replica's status may publish the applied one late.
func (s *Shard) GetAcknowledgedIndex() uint64 {
	return max(s.GetReplica().GetStatus().CommitIndex, s.store.GetAppliedIndex())
}

// CountFollowersAt returns the number of followers that a leader knows to hold the entry at index.
func (s *Shard) CountFollowersAt(index uint64) (count int64) {
	status := s.GetReplica().GetStatus()
	for _, member := range status.Members {
		if member.Address != status.Leader && member.MatchIndex >= index {
			count++
		}
	}
	return count
}
