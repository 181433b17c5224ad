package replica

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/raft/core"
)

// shutdownProofTimeout covers a probe of a silent voter, and the writes of both sides.
const shutdownProofTimeout = probeTimeout + 2*time.Second

// AnnounceShutdown tells peers that stop at the same time that Close is about to be called.
func (r *Replica) AnnounceShutdown() { r.runStep(r.node.AnnounceShutdown) }

// saveWitnessChange waits for the disk only if change affects a record.
func (r *Replica) saveWitnessChange(ctx context.Context, change core.WitnessChange) error {
	makeUpdate := func() *core.WitnessUpdate { return r.node.MakeWitnessUpdate(change) }
	if queryNode(r, makeUpdate) == nil {
		return nil
	}
	return r.runOnApplier(ctx, func() error {
		update := queryNode(r, makeUpdate)
		if update == nil {
			return nil
		}
		if err := r.log.SaveMetadata(update.Metadata); err != nil {
			r.stopFatally(err)
			return err
		}
		r.runStep(func() { r.node.ApplyWitnessUpdate(update) })
		return nil
	})
}

// leaveShutdownProof lets the next process vote after a reboot while another voter is absent. It does not wait for a stalled disk.
func (r *Replica) leaveShutdownProof() {
	shutdown := queryNode(r, r.node.BeginShutdown)
	if shutdown == nil {
		return
	}
	ctx, cancel := context.WithTimeout(r.lifetime, shutdownProofTimeout)
	r.goroutines.Go(func() {
		defer cancel()
		if err := r.runShutdown(ctx, shutdown); err != nil {
			r.logger.Warn("stopping without a proof of the clean shutdown", "error", err)
		}
	})
	<-ctx.Done()
}

func (r *Replica) runShutdown(ctx context.Context, shutdown *core.Shutdown) error {
	changes, needsProof := shutdown.PlanShutdown(r.probePeers(ctx, shutdown.Own.MakeProbe()))
	if !needsProof {
		return nil
	}
	for _, change := range changes {
		if err := r.saveWitnessChange(ctx, change); err != nil {
			return err
		}
	}
	peers := r.probePeers(ctx, queryNode(r, func() core.Probe { return r.node.MakeWitnessProbe(shutdown) }))
	if transition := queryNode(r, func() *core.Transition { return r.node.MakeShutdownTransition(peers) }); transition != nil {
		return r.runTransition(ctx, transition)
	}
	return nil
}
