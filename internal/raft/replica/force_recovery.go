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
	if err := r.requireNoLeader(ctx, 0); err != nil {
		return err
	}
	plan, err := core.PlanForcedRecovery(own, r.probePeers(ctx, own.MakeProbe()))
	if err == nil && plan.HasIntactQuorum {
		err = r.requireNoLeader(ctx, electionWait)
	}
	if err != nil {
		return err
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

// requireNoLeader fails if the replica knows a leader within duration.
func (r *Replica) requireNoLeader(ctx context.Context, duration time.Duration) (refusal error) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	_ = r.waitUntil(ctx, func() (bool, error) { // The timeout is the expected result.
		if address, _ := r.GetLeader(); address != "" {
			refusal = fmt.Errorf("the group needs no recovery: %s is its leader", address)
		}
		return false, refusal
	})
	return refusal
}
