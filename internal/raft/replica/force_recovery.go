package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// electionWait is how long ForceRecovery lets a reachable quorum elect a leader.
const electionWait = 3 * time.Second

// GetForceRecoveryMethod returns the peer method that runs ForceRecovery on a replica of group.
func GetForceRecoveryMethod(group string) transport.Method[struct{}, Status] {
	return transport.Method[struct{}, Status](formatName(group, "force-recovery"))
}

func (r *Replica) serveForceRecovery(ctx context.Context, _ struct{}) (Status, error) {
	err := r.ForceRecovery(ctx)
	return r.GetStatus(), err
}

// ForceRecovery is the operator's override for a group that has lost its quorum for good. It makes
// this replica the only voter; the other replicas discard their state and rejoin. Acknowledged
// writes that this replica lacks are lost. It refuses while any peer has a leader or a later log.
func (r *Replica) ForceRecovery(ctx context.Context) error {
	own, err := r.makeReport(0)
	if err != nil {
		return err
	}
	if address, _ := r.GetLeader(); address != "" {
		return fmt.Errorf("the group needs no recovery: %s is its leader", address)
	}
	plan, err := core.PlanForcedRecovery(own, r.probePeers(ctx, own.MakeProbe()))
	if err != nil {
		return err
	}
	if plan.HasIntactQuorum {
		if address := r.waitForLeader(ctx); address != "" {
			return fmt.Errorf("the group needs no recovery: %s is its leader", address)
		}
	}
	records := r.exchangeWithRegistries(ctx, own)
	var transition *core.Transition
	r.runStep(func() { transition = r.node.MakeForcedTransition(plan, records) })
	if err = r.runTransition(ctx, transition); err == nil {
		own, _ = r.makeReport(0) // An error leaves only PendingVoters incomplete.
		r.exchangeWithRegistries(ctx, own)
	}
	return err
}

// waitForLeader returns the leader's address, or "" if there is none within electionWait.
func (r *Replica) waitForLeader(ctx context.Context) (address string) {
	ctx, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	_ = r.waitUntil(ctx, func() (bool, error) {
		address, _ = r.GetLeader()
		return address != "", nil
	})
	return address
}
