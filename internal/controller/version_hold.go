package controller

import (
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
)

// getVersionLimit allows no switch before the leader has merged the catalog of a shard. A leader of release 0.6.0 cannot store a hold, so
// the command then gives it only to the shards.
func (c *controller) getVersionLimit() clusterversion.Version {
	l, limit := c.leader.Load(), clusterversion.MinPeer
	hasMerged := l != nil && l.catalog.catalogExchanges.hasSucceeded.Load()
	c.machine.read(func(state *clusterstate.State) {
		if hasMerged || !state.IsFormed() {
			limit = state.Catalog.GetVersionLimit()
		}
	})
	return limit
}

// checkNoVersionHold precedes the addition of a shard, whose Raft group starts at the version of its members.
func (t *term) checkNoVersionHold() error {
	_, err := readState(t, func(state *clusterstate.State) (struct{}, error) {
		if limit := state.Catalog.GetVersionLimit(); limit < clusterversion.Latest {
			return struct{}{}, clusterstate.Refusef("the cluster version is held at %d, and a new shard would start at %d; run 'slotkv upgrade release' first",
				limit, clusterversion.Latest)
		}
		return struct{}{}, nil
	})
	return err
}
