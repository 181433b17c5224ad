package replica

import (
	"context"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/raft/core"
)

const generationCheckInterval = 500 * time.Millisecond

func (r *Replica) runFencing() {
	if queryNode(r, r.node.NeedsFirstCheck) {
		r.checkGeneration(r.lifetime)
		r.runStep(r.node.FinishFirstCheck)
	}
	close(r.firstCheckDone)
	for r.awaitSignal(r.taskSignals[core.TaskGenerationCheck]) {
		r.checkGeneration(r.lifetime)
		_ = clock.Sleep(r.lifetime, generationCheckInterval) // awaitSignal reports the end of the lifetime.
	}
}

// checkGeneration fences the replica if a peer or a registry knows a newer generation or a higher resumption count.
func (r *Replica) checkGeneration(ctx context.Context) {
	own, _ := r.makeReport(0) // An error leaves only PendingVoters incomplete.
	var queries sync.WaitGroup
	queries.Go(func() {
		for _, peer := range r.probePeers(ctx, own.MakeProbe()) {
			r.fenceIfSuperseded(ctx, peer.GetNewestGeneration())
			if groupID := own.Membership.GroupID; groupID != 0 && groupID == peer.Membership.GroupID {
				r.adoptResumptionCounts(peer.ResumptionCounts)
			}
		}
	})
	for _, record := range r.exchangeWithRegistries(ctx, own) {
		r.fenceIfSuperseded(ctx, record)
	}
	queries.Wait()
	r.runFence(ctx, r.node.MakeFormerCopyFence)
}

// exchangeWithRegistries publishes the generation and the resumption counts in own, and adopts higher counts.
// A registry that does not answer within probeTimeout yields a zero record.
func (r *Replica) exchangeWithRegistries(ctx context.Context, own core.Report) []core.GenerationRecord {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	published := registryMessage{own.GetNewestGeneration(), own.Membership.GroupID, own.ResumptionCounts}
	published.Group = r.config.Group
	registries := r.config.ListRegistries()
	records := make([]core.GenerationRecord, len(registries))
	var calls sync.WaitGroup
	for i, address := range registries {
		calls.Go(func() {
			answer, _ := exchangeGeneration.Call(ctx, r.config.Endpoint, address, published)
			records[i] = answer.GenerationRecord
			r.adoptResumptionCounts(answer.ResumptionCounts)
		})
	}
	calls.Wait()
	return records
}

func (r *Replica) fenceIfSuperseded(ctx context.Context, newest core.GenerationRecord) {
	r.runFence(ctx, func() *core.Transition { return r.node.MakeFence(newest) })
}

func (r *Replica) runFence(ctx context.Context, makeFence func() *core.Transition) {
	if fence := queryNode(r, makeFence); fence != nil {
		_ = r.runTransition(ctx, fence) // After the end of ctx, the next check repeats this one.
	}
}
