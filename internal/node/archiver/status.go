package archiver

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// task starts the message of a failure.
type task string

const (
	taskLog   task = "archive the log"
	taskBase  task = "write a base"
	taskPrune task = "prune the archive"
)

// statusReport is the part of a coordinator that other goroutines read.
type statusReport struct {
	startedAt time.Time
	baseBytes atomic.Int64

	mutex    sync.Mutex
	writer   string
	failures map[task]taskFailure
}

type taskFailure struct {
	err error
	// since is the time of the first failure after a success.
	since time.Time
}

func (r *statusReport) setWriter(address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writer = address
}

func (r *statusReport) hasFailed(t task) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.failures[t].err != nil
}

// recordResult logs only the first of consecutive failures.
func (c *coordinator) recordResult(ctx context.Context, t task, err error) {
	r := &c.report
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch previous, hasFailed := r.failures[t]; {
	case ctx.Err() != nil || c.leader.Context().Err() != nil:
	case err == nil:
		delete(r.failures, t)
	case hasFailed:
		r.failures[t] = taskFailure{err, previous.since}
	default:
		c.Logger.Warn("cannot "+string(t), "error", err)
		r.failures[t] = taskFailure{err, time.Now()}
	}
}

func (c *coordinator) buildStatus() api.ArchiveStatus {
	r := &c.report
	status := api.ArchiveStatus{Shard: c.Shard.ID(), BaseBytes: r.baseBytes.Load(), LagSeconds: time.Since(r.startedAt).Seconds()}
	if p := c.Driver.GetArchiveState().Progress; p.RunID == c.target.RunID {
		status.RunID, status.ArchivedThrough = p.RunID, p.Timestamp.ToTime()
		status.LagSeconds = max(c.Shard.GetClock().ReadPhysicalTime().GetDurationSince(p.Timestamp), 0).Seconds()
		status.BacklogBytes = c.Shard.GetReplica().CountLogBytesAfter(p.Index)
		status.PendingSlotCount, status.UnprotectedSlotCount = p.PendingSlots.Len(), p.UnprotectedSlots.Union(c.getAuditResult(&p).brokenSlots).Len()
		status.HasUnarchivedSpans = len(c.Driver.GetArchiveState().Changes) > 0
		status.GapCount, status.GapCause = p.GapCount, p.GapCause
	}
	if problem := c.describeInexactTimestamps(); problem != "" {
		status.Errors = append(status.Errors, problem)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status.Writer = r.writer
	for _, t := range slices.Sorted(maps.Keys(r.failures)) {
		status.Errors = append(status.Errors, fmt.Sprintf("%s: %v", t, r.failures[t].err))
	}
	return status
}

// describeInexactTimestamps returns "" if they are exact.
func (c *coordinator) describeInexactTimestamps() string {
	switch {
	case !c.Shard.HasInexactTimestamps():
		return ""
	case c.Shard.GetClock().ReadPhysicalState().IsConfirmed:
		return "wrong clocks have moved the shard's commit timestamps into the future, so the present is not restorable until real time reaches them"
	}
	return "no majority of the machines has confirmed the leader's clock, so the present is not restorable; synchronize the clocks"
}

// GetStatus reports false unless this replica leads and archiving is on.
func (a *Archiver) GetStatus() (_ api.ArchiveStatus, isArchiving bool) {
	if c := a.coordinator.Load(); c != nil {
		return c.buildStatus(), true
	}
	return api.ArchiveStatus{}, false
}

// ListWarnings returns texts for api.ProcessReport, which are equal on all nodes.
func (a *Archiver) ListWarnings() (warnings []string) {
	c := a.coordinator.Load()
	if c == nil {
		return nil
	}
	const advice = "; see 'slotkv archive status'"
	status := c.buildStatus()
	if status.IsLagging() {
		warnings = append(warnings, fmt.Sprintf("the archive lacks the changes of over %s%s", api.MaxArchiveLag, advice))
	}
	if status.HasOpenGap() {
		warnings = append(warnings, "the archive has a gap, and the new base is incomplete"+advice)
	}
	if problem := c.describeInexactTimestamps(); problem != "" {
		warnings = append(warnings, problem)
	}
	c.report.mutex.Lock()
	defer c.report.mutex.Unlock()
	for _, t := range []task{taskBase, taskPrune} {
		if failure, hasFailed := c.report.failures[t]; hasFailed && time.Since(failure.since) > maxPruneInterval {
			warnings = append(warnings, fmt.Sprintf("the attempts to %s have failed for over %s%s", t, maxPruneInterval, advice))
		}
	}
	return warnings
}

func (a *Archiver) getCoordinator(id api.ShardID) (*coordinator, error) {
	c := a.coordinator.Load()
	switch address, _ := a.Shard.GetReplica().GetLeader(); {
	case id != a.Shard.ID() || !a.Shard.IsLeader():
		return nil, transport.NewNotLeaderError(address)
	case c == nil:
		return nil, transport.Errorf(transport.CodeUnavailable, "shard %d has no archive target", id)
	}
	return c, nil
}

func (a *Archiver) serveStatus(_ context.Context, id api.ShardID) (api.ArchiveStatus, error) {
	c, err := a.getCoordinator(id)
	if err != nil {
		return api.ArchiveStatus{}, err
	}
	return c.buildStatus(), nil
}
