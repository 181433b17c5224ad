package shard

import (
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
)

const (
	// maxFollowerWait bounds the time for which WaitForFollowers occupies its request.
	maxFollowerWait      = time.Second
	maxFollowerPollDelay = 20 * time.Millisecond
)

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

// WaitForFollowers returns the number of followers that hold all acknowledged writes, once that reaches requiredCount, or after
// timeout or maxFollowerWait. It must be called from the Request.Run of ExecuteOnShard.
func WaitForFollowers(c *command.Context, requiredCount int64, timeout time.Duration) int64 {
	x, quorumCount := c.Host.(*execution), CountQuorumFollowers(c)
	x.prepareNetworkWait()
	index, deadline := x.leader.shard.GetAcknowledgedIndex(), time.Now().Add(min(timeout, maxFollowerWait))
	for delay := 250 * time.Microsecond; ; delay = min(2*delay, maxFollowerPollDelay) {
		count := max(quorumCount, x.leader.shard.CountFollowersAt(index))
		if count >= requiredCount || !time.Now().Before(deadline) || !x.leader.sleep(min(delay, time.Until(deadline))) {
			return count
		}
	}
}
