// Package shardservice is a node's end of the streams of package wire. It has one goroutine for each stream and none for an ordinary
// request: each is a task of the scheduler, and one goroutine answers all that share a commit. The Host executes their operations
// by the same rules as those of direct clients. docs/design/shard-streams.md describes it.
package shardservice

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/commitgroup"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
)

// callBudgetDivisor derives the size of the callBudget from that of client memory.
const callBudgetDivisor = 4

// Config configures a Service.
type Config struct {
	Host Host
	View *topology.View
	// Lifetime ends the forwarding of outboxes, for which Endpoint reaches other shards. Endpoint may be nil.
	Lifetime context.Context
	Endpoint *transport.Endpoint
	// Shard returns the node's replica, or nil while the node is a spare.
	Shard     func() *shard.Shard
	Scheduler *scheduler.Scheduler
	// LargeRequests admits the payloads of several frames, which ClientMemory holds like unsent replies.
	LargeRequests *scheduler.Memory
	ClientMemory  *membudget.Budget
	// WatchMemory holds the blocked commands, tracked keys and subscriptions.
	WatchMemory *membudget.Budget
	// ReportRouters passes reports to the controllers, and may block.
	ReportRouters func([]api.RouterReport)
	// ClaimTimeout bounds a wait for LargeRequests, and then that for the payload.
	ClaimTimeout  time.Duration
	CommandLimits resp.Limits
	Logger        *slog.Logger
}

// Service serves the streams of one node.
type Service struct {
	config       Config
	epoch        time.Time
	callBudget   callBudget
	inputBudget  inputBudget
	startLimit   startLimit
	replyLimiter replyLimiter
	// anonymousFences limits the fences of streams without a user who may write.
	anonymousFences *rate.Limiter
	states          statePublisher
	encodedMap      encodedMap
	// These hold the calls that wait for a read barrier, for the commit of a fence, and for that of commands.
	barrierGroups, fenceGroups callGroups
	commitGroups               commitgroup.Groups[*call]

	routerCensus      routerCensus
	routerReports     routerReports
	forwardingPermits forwardingPermits
	outboxes          outboxQueue

	waiterCount, requestCount, fenceCount, recoveredCount, evictedCount atomic.Int64
}

// New returns a service whose background work lasts for Config.Lifetime.
func New(config Config) *Service {
	s := &Service{config: config, epoch: time.Now(), anonymousFences: rate.NewLimiter(anonymousFenceRate, anonymousFenceBurst)}
	s.inputBudget.limitBytes = max(int(config.ClientMemory.LimitBytes/inputBudgetDivisor), minInputBudgetBytes)
	s.inputBudget.memory.Budget = config.ClientMemory
	s.callBudget.freeBytes.Store(config.ClientMemory.LimitBytes / callBudgetDivisor)
	s.states.service = s
	s.barrierGroups.resumeCalls = func(calls []*call) {
		for _, c := range calls {
			c.queueTurn()
		}
	}
	s.commitGroups.Answer = func(calls []*call) {
		config.Scheduler.Resume()
		answerCalls(calls, (*call).answerCommands)
	}
	s.fenceGroups.resumeCalls = func(calls []*call) { answerCalls(calls, (*call).answerFence) }
	s.forwardingPermits.backlog, s.forwardingPermits.reads = semaphore.NewWeighted(1), semaphore.NewWeighted(maxTotalReadCount)
	if config.Endpoint != nil {
		readOutboxMethod.Handle(config.Endpoint, s.readLocalOutbox)
		forwardMethod.Handle(config.Endpoint, s.serveForwarding)
	}
	s.outboxes.pending, s.outboxes.added = map[slot.ID]pendingOutbox{}, make(chan struct{}, 1)
	go s.runOutboxForwarding()
	return s
}

// answerCalls flushes the streams only after the last answer, so that each sends its replies in one write.
func answerCalls(calls []*call, answerCall func(*call)) {
	for _, c := range calls {
		answerCall(c)
	}
	var previous *stream
	for _, c := range calls {
		if c.stream != previous {
			previous = c.stream
			previous.Flush()
		}
	}
}

// CountWaitingReplies returns the number of executed calls that wait for their commit.
func (s *Service) CountWaitingReplies() int32 { return s.commitGroups.CountWaiting() }

// Stats is a reading of the service's counters, which are cumulative except for Streams and Waits.
type Stats struct {
	Streams, Waits, Requests, Fences int64
	// RecoveredWrites counts the fences that found results, and EvictedFences those that left the outcome unknown.
	RecoveredWrites, EvictedFences int64
}

// GetStats returns the current statistics.
func (s *Service) GetStats() Stats {
	return Stats{
		Streams: int64(s.states.countStreams()), Waits: s.waiterCount.Load(), Requests: s.requestCount.Load(),
		Fences: s.fenceCount.Load(), RecoveredWrites: s.recoveredCount.Load(), EvictedFences: s.evictedCount.Load(),
	}
}
