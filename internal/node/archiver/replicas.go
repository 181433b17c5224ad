package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/raft/replica"
)

// failurePenalty is how long a replica that has failed comes after the others.
const failurePenalty = 30 * time.Second

var errReplicaInactive = errors.New("it has stopped answering its leader")

// replicaChooser orders the replicas for one kind of work.
type replicaChooser struct{ failedAt map[string]time.Time }

func (r *replicaChooser) recordFailure(address string) {
	if r.failedAt == nil {
		r.failedAt = map[string]time.Time{}
	}
	r.failedAt[address] = time.Now()
}

// rankReplicas returns the peer addresses of the active members: followers, the leader, and then those that have failed lately.
func (r *replicaChooser) rankReplicas(a *Archiver) (addresses []string, isAnyAbsent bool) {
	ownAddress := a.Endpoint.GetAddress()
	for _, member := range a.Shard.GetReplica().GetStatus().Members {
		if member.Address == ownAddress || slices.Contains(addresses, member.Address) {
			continue
		} else if member.IsActive {
			addresses = append(addresses, member.Address)
		} else {
			isAnyAbsent = true
		}
	}
	addresses = append(addresses, ownAddress)
	// While all keep failing, they take turns.
	if slices.ContainsFunc(addresses, func(address string) bool { return r.failedAt[address].IsZero() }) {
		for address, failedAt := range r.failedAt {
			if time.Since(failedAt) > failurePenalty {
				delete(r.failedAt, address)
			}
		}
	}
	slices.SortStableFunc(addresses, func(a, b string) int { return r.failedAt[a].Compare(r.failedAt[b]) })
	return addresses, isAnyAbsent
}

func (r *replicaChooser) recordSuccess(address string) { delete(r.failedAt, address) }

// runOnReplica cancels work when the replica at address fails, which is long before a slow archive would time out.
func (a *Archiver) runOnReplica(ctx context.Context, address string, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	isActive := func(member replica.MemberStatus) bool { return member.Address == address && member.IsActive }
	go func() {
		for address != a.Endpoint.GetAddress() && clock.Sleep(ctx, pollInterval) == nil {
			if !slices.ContainsFunc(a.Shard.GetReplica().GetStatus().Members, isActive) {
				cancel(errReplicaInactive)
			}
		}
	}()
	err := work(ctx)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		return fmt.Errorf("replica %s: %w", address, err)
	}
	return nil
}
