package replica

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// forcedProbeTimeout exceeds probeTimeout, because ForceRecovery discards the data of a peer that is only slow.
	forcedProbeTimeout = 3 * time.Second
	// A silent peer may be starting, so it gets a second probe forcedProbeInterval after the first.
	forcedProbeInterval = 2 * time.Second
)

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
// writes that this replica lacks are lost. See core.PlanForcedRecovery for the refusals. It probes otherAddresses besides the known peers.
func (r *Replica) ForceRecovery(ctx context.Context, otherAddresses ...string) error {
	own, err := r.makeReport(0)
	if err = cmp.Or(err, r.requireNoLeader()); err != nil {
		return err
	}
	secondProbeAt := time.Now().Add(forcedProbeInterval)
	records := r.exchangeWithRegistries(ctx, own)
	plan, hasSilentPeer, err := r.planForcedRecovery(ctx, otherAddresses)
	if err == nil && hasSilentPeer {
		_ = clock.Sleep(ctx, time.Until(secondProbeAt)) // planForcedRecovery reports the end of ctx.
		plan, _, err = r.planForcedRecovery(ctx, otherAddresses)
	}
	if err != nil {
		return err
	}
	var transition *core.Transition
	limit := r.getVersionLimit()
	r.runStep(func() {
		r.node.SetVersionLimit(limit)
		transition = r.node.MakeForcedTransition(plan, records)
	})
	if err = r.runTransition(ctx, transition); err == nil {
		own, _ = r.makeReport(0) // An error leaves only PendingVoters incomplete.
		r.exchangeWithRegistries(ctx, own)
	}
	return err
}

// planForcedRecovery also probes through the registries, which may reach a peer that this replica is cut off from.
func (r *Replica) planForcedRecovery(ctx context.Context, otherAddresses []string) (_ core.ForcedRecovery, hasSilentPeer bool, _ error) {
	own, err := r.makeReport(0)
	if err != nil {
		return core.ForcedRecovery{}, false, err
	}
	probeContext, cancel := context.WithTimeout(ctx, forcedProbeTimeout)
	defer cancel()
	probe := groupProbe{r.config.Group, own.MakeProbe(otherAddresses...)}
	registries := r.config.ListRegistries()
	relayed := make([]map[string]core.Report, len(registries))
	var calls sync.WaitGroup
	for i, address := range registries {
		calls.Go(func() { relayed[i], _ = probeFromRegistry.Call(probeContext, r.config.Endpoint, address, probe) })
	}
	peers := probe.send(ctx, r.config.Endpoint, forcedProbeTimeout)
	calls.Wait()
	for _, reports := range relayed {
		maps.Copy(peers, reports)
	}
	plan, err := core.PlanForcedRecovery(own, peers)
	// The peers seem silent to a cancelled probe.
	return plan, len(peers) < len(probe.Addresses), cmp.Or(ctx.Err(), r.requireNoLeader(), err)
}

func (r *Replica) requireNoLeader() error {
	if address, _ := r.GetLeader(); address != "" {
		return fmt.Errorf("the group needs no recovery: %s is its leader", address)
	}
	return nil
}
