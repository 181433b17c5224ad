package node

import (
	"context"
	"fmt"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/server"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// codeBytes is the resident part of the binary, with the thread stacks and the C allocator's state.
	codeBytes = 36 << 20
	// replicationBytes is the Raft log's entry cache and the entries in flight.
	replicationBytes = 56 << 20
	// storePercent of the remaining budget is for the store. Its record cache is in the Go heap, and
	// its block cache is not.
	storePercent = 60
	// slackPercent covers the heap's overshoot between collections and the buffers of compactions.
	slackPercent = 10
	// minHeapBytes keeps the smallest budget from collecting continuously.
	minHeapBytes = 40 << 20
	gcPercent    = 200
	// clientPercent of the budget bounds large commands, scripts, sorts and unsent replies, which are in the heap.
	clientPercent = 25
	// A node that allocates less than maxIdleBytes in idleCheckInterval has only heartbeats to serve.
	idleCheckInterval = 30 * time.Second
	maxIdleBytes      = 2 << 20
	// connectionCheckInterval is short enough for the heap's slack to cover the connections that arrive meanwhile.
	connectionCheckInterval = 2 * time.Second
)

func computeStoreBytes(budgetBytes int64) int64 {
	return (budgetBytes - codeBytes - min(replicationBytes, budgetBytes/4)) * storePercent / 100
}

// listMemoryWarnings warns of a budget above limitBytes, unless that is 0. The node still starts, because a
// refusal would make a replica unavailable that may never use its whole budget.
func listMemoryWarnings(budgetBytes, limitBytes uint64) []string {
	if limitBytes == 0 || budgetBytes <= limitBytes {
		return nil
	}
	return []string{fmt.Sprintf("--memory is %s, above the cgroup's limit of %s, so the kernel may kill the node; lower --memory or raise the limit",
		humanize.IBytes(budgetBytes), humanize.IBytes(limitBytes))}
}

// limitHeap makes the garbage collector keep the resident memory of the process within budgetBytes.
func limitHeap(budgetBytes int64) {
	heapBytes := budgetBytes*(100-slackPercent)/100 - codeBytes - storage.EstimateOffHeapBytes(computeStoreBytes(budgetBytes))
	debug.SetGCPercent(gcPercent)
	debug.SetMemoryLimit(max(heapBytes, minHeapBytes))
}

// releaseIdleMemory returns the garbage of an idle node to the system until ctx ends. The runtime
// alone lets it grow to twice the live heap.
func releaseIdleMemory(ctx context.Context) {
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	for previousBytes := uint64(0); clock.Sleep(ctx, idleCheckInterval) == nil; previousBytes = allocated[0].Value.Uint64() {
		if metrics.Read(allocated); allocated[0].Value.Uint64()-previousBytes < maxIdleBytes {
			debug.FreeOSMemory()
		}
	}
}

// shrinkCacheForConnections takes the memory of the connections from the record cache until ctx ends.
func shrinkCacheForConnections(ctx context.Context, clients *server.Server, getShard func() *shard.Shard) {
	for clock.Sleep(ctx, connectionCheckInterval) == nil {
		if hosted := getShard(); hosted != nil {
			hosted.Store().ShrinkCache(clients.EstimateConnectionBytes())
		}
	}
}
