package shardclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
)

// seedAgreementTimeout bounds the delay of the first map by a silent seed.
const seedAgreementTimeout = 500 * time.Millisecond

// ErrSeedsDisagree is the error of a client that has not been told its cluster, and whose seeds belong to several.
var ErrSeedsDisagree = errors.New("the seeds belong to different clusters")

// GetClusterID returns Config.ClusterID, or else that of the first map, or "" before it.
func (c *Client) GetClusterID() string {
	if id := c.routes.clusterID.Load(); id != nil {
		return *id
	}
	return ""
}

// CheckSeeds returns nil, or an error that wraps ErrSeedsDisagree and lasts. The client then adopts no map.
func (c *Client) CheckSeeds() error {
	if err := c.routes.seedError.Load(); err != nil {
		return *err
	}
	return nil
}

// compareSeeds precedes the adoption of a cluster's ID, so that the fastest seed does not decide it.
func (c *Client) compareSeeds(ctx context.Context) error {
	for start := time.Now(); c.GetClusterID() == "" && c.CheckSeeds() == nil; {
		hasPendingSeed, err := c.anyNode.compareClusterIDs()
		switch {
		case err != nil:
			c.routes.seedError.Store(&err)
		case !hasPendingSeed || time.Since(start) >= seedAgreementTimeout:
			return nil
		case clock.Sleep(ctx, time.Millisecond) != nil:
			return ctx.Err()
		}
	}
	return c.CheckSeeds()
}

// compareClusterIDs takes a replica for pending while it connects, or may accept the credentials that another has just accepted.
func (s *shardClient) compareClusterIDs() (hasPendingReplica bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dialReplicas(time.Now())
	var first *replica
	for _, r := range s.replicas {
		switch {
		case r.stream == nil || r.stream.state.ClusterID == "":
		case first == nil:
			first = r
		case first.stream.state.ClusterID != r.stream.state.ClusterID:
			return false, fmt.Errorf("%w: %s to cluster %s, and %s to cluster %s; remove the outdated seed",
				ErrSeedsDisagree, first.Address, first.stream.state.ClusterID, r.Address, r.stream.state.ClusterID)
		}
	}
	return slices.ContainsFunc(s.replicas, func(r *replica) bool {
		_, isDenied := errors.AsType[deniedError](r.lastError)
		return r.isDialing() || isDenied || r.stream != nil && !r.stream.isMember
	}), nil
}
