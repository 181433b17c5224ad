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
