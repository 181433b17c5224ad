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

// checkGeneration fences the replica if a peer or a registry knows a newer generation.
func (r *Replica) checkGeneration(ctx context.Context) {
	own, _ := r.makeReport(0) // An error leaves only PendingVoters incomplete.
	var queries sync.WaitGroup
	queries.Go(func() {
		for _, peer := range r.probePeers(ctx, own.MakeProbe()) {
			r.fenceIfSuperseded(ctx, peer.GetNewestGeneration())
		}
	})
	for _, record := range r.exchangeWithRegistries(ctx, own) {
		r.fenceIfSuperseded(ctx, record)
	}
	queries.Wait()
}

// exchangeWithRegistries publishes the generation in own. A registry that does not answer within
// probeTimeout yields a zero record.
func (r *Replica) exchangeWithRegistries(ctx context.Context, own core.Report) []core.GenerationRecord {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	published := own.GetNewestGeneration()
	published.Group = r.config.Group
	records := make([]core.GenerationRecord, len(r.config.Registries))
	var calls sync.WaitGroup
	for i, address := range r.config.Registries {
		calls.Go(func() { records[i], _ = exchangeGeneration.Call(ctx, r.config.Endpoint, address, published) })
	}
	calls.Wait()
	return records
}

func (r *Replica) fenceIfSuperseded(ctx context.Context, newest core.GenerationRecord) {
	if fence := queryNode(r, func() *core.Transition { return r.node.MakeFence(newest) }); fence != nil {
		_ = r.runTransition(ctx, fence) // After the end of ctx, the next check repeats this one.
	}
}
