package controller

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// term is what the jobs of one leader term share: the log, the replicated state, and the reports of the processes.
type term struct {
	*controller
	leaderTerm *replica.LeaderTerm
	startedAt  time.Time
	heartbeats *heartbeatTable
	outages    outageMonitor
	// controllerHealth holds the latest answers of the controllers.
	controllerHealth atomic.Pointer[health.Answers]
	// capacities is the last result of the leaderBalancer.
	capacities atomic.Pointer[capacityReport]
	// changedAddresses is a recent result of listChangedAddresses.
	changedAddresses atomic.Pointer[[]string]
	// staleness is nil unless the state is known to be behind the cluster.
	staleness atomic.Pointer[staleness]
	// rebuildReasons is the set of reasons of requestRebuildOnce.
	rebuildReasons sync.Map
	// reportedShards is the set of shards whose leader has sent a heartbeat that agrees with the state.
	reportedShards sync.Map
	periodicTasks  []periodicTask
	tasks          sync.WaitGroup
}

// job is a type that embeds a term.
type job interface{ getTerm() *term }

func (t *term) getTerm() *term { return t }

// periodicTask is a recurring task of the leader.
type periodicTask struct {
	name     string
	interval time.Duration
	// committed, if not nil, also starts a run after each command.
	committed chan struct{}
	run       func(ctx context.Context) error
}

func (t *term) initializeCluster(ctx context.Context) error {
	if clusterID, _ := t.getClusterID(ctx, api.Empty{}); clusterID != "" {
		return nil
	}
	return t.commitIdempotent(ctx, clusterstate.Initialize{ClusterID: rand.Text(), ShardCount: t.config.ShardCount})
}

func (t *term) repeatPeriodicTask(ctx context.Context, d periodicTask) {
	ticker := time.NewTicker(d.interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if err := d.run(ctx); err != nil && ctx.Err() == nil {
			t.config.Logger.Warn("controller periodic task failed", "task", d.name, "error", err)
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-d.committed:
		}
	}
}

// commit replicates and applies a command. If its outcome is unknown, the error makes the caller
// retry on the next leader, which requestID or the command's own idempotence makes safe.
func (t *term) commit(ctx context.Context, requestID string, command clusterstate.Command) (createdIDs []uint64, err error) {
	if err := t.checkCommand(ctx, command); err != nil {
		return nil, err
	}
	entry, err := clusterstate.EncodeCommand(command, requestID, time.Now())
	if err != nil {
		return nil, err
	}
	value, err := t.leaderTerm.ProposeAndWait(ctx, entry)
	if err != nil {
		return nil, transport.Errorf(transport.CodeUnavailable, "the controller could not commit the request: %v", err)
	}
	for _, d := range t.periodicTasks {
		concurrent.Signal(d.committed)
	}
	result := value.(clusterstate.Result)
	for _, event := range result.Events {
		t.config.Logger.Info(event.Message, "event", event.Kind)
	}
	return result.CreatedIDs, result.Err
}

// commitIdempotent commits a command that needs no request ID.
func (t *term) commitIdempotent(ctx context.Context, command clusterstate.Command) error {
	_, err := t.commit(ctx, "", command)
	return err
}

// queryState returns query's result on a state that holds every command committed before the call. A
// follower may apply and publish a command before the leader does, so a confirmed leadership is not enough.
func queryState[T any](ctx context.Context, j job, query func(*clusterstate.State) (T, error)) (result T, err error) {
	t := j.getTerm()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.leaderTerm.Context(), cancel)()
	commitIndex := t.replica.GetStatus().CommitIndex
	if t.leaderTerm.ConfirmAndWait(ctx) != nil || t.machine.waitUntilApplied(ctx, commitIndex) != nil {
		return result, transport.NewNotLeaderError(t.machine.getLeaderAddress())
	}
	return readState(t, query)
}

// readState returns query's result on the applied state. The result must not point into the state.
func readState[T any](j job, query func(*clusterstate.State) (T, error)) (result T, err error) {
	j.getTerm().machine.read(func(state *clusterstate.State) { result, err = query(state) })
	return result, err
}

// callShard calls method on the leader of a shard. A search for the leader opens up to five more connections once
// an answer is 100 ms late, which would multiply the work of a slow controller. So a leader with a live session is called directly first.
func callShard[Request, Response any](
	ctx context.Context, j job, id api.ShardID, method transport.Method[Request, Response], request Request,
) (response Response, err error) {
	t := j.getTerm()
	shard, err := t.getShardRecord(id)
	if err != nil {
		return response, err
	}
	if t.heartbeats.hasLiveSession(shard.Leader, time.Now()) {
		directContext, cancel := context.WithTimeout(ctx, api.HeartbeatInterval)
		response, err = method.Call(directContext, t.config.Endpoint, shard.Leader, request)
		cancel()
		if !transport.IsRetryable(err) {
			return response, err
		}
	}
	return method.CallLeader(ctx, t.config.Endpoint.NewGroup(append([]string{shard.Leader}, shard.ListPeers()...)), request)
}

func (t *term) getShardRecord(id api.ShardID) (api.ShardRecord, error) {
	return readState(t, func(state *clusterstate.State) (api.ShardRecord, error) {
		shard, err := state.FindShard(id)
		if err != nil {
			return api.ShardRecord{}, err
		}
		return shard.ShardRecord, nil
	})
}

func (t *term) waitForReports(ctx context.Context) {
	for time.Since(t.startedAt) < reportingPeriod && ctx.Err() == nil && t.isAwaitingReports() {
		time.Sleep(reportPollInterval)
	}
}

func (t *term) isAwaitingReports() (isAwaiting bool) {
	t.machine.read(func(state *clusterstate.State) {
		for _, shard := range state.Shards {
			isAwaiting = isAwaiting || t.heartbeats.getLeaderReport(shard, time.Now()) == nil
		}
	})
	return isAwaiting
}
