package shard

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const (
	// maxBatchBytes closes a batch and proposes it at once. One transaction may exceed it. Several
	// full batches overlap their apply with the next one's replication; see journal/write-path.md.
	maxBatchBytes = 128 << 10
	// minEarlyConfirmationBytes is the entry size from which a batch is confirmed before it is
	// applied. A smaller entry applies faster than a second thread wakes.
	minEarlyConfirmationBytes = 8 << 10
	// maxBacklogBytes of uncommitted effects keep replication busy; more only occupy memory.
	maxBacklogBytes = 4 << 20
)

// batch is a group of commands that share one Raft entry or, if none of them has effects, one
// quorum round.
type batch struct {
	committer *committer
	sequence  uint64
	// isSubmitted is set once someone waits for the batch.
	isSubmitted atomic.Bool
	outcome     atomic.Int32
	resolved    chan struct{}
	// resolvedAtMillis is the Unix time at which a proposed batch got its outcome. It is set before the outcome.
	resolvedAtMillis int64
	// finished is closed when Raft has reported the entry's outcome, after setting isApplied.
	finished  chan struct{}
	isApplied bool
	_         cpu.CacheLinePad

	// committer.mutex guards the remaining fields.
	entry []byte
	// effectBytes is exact once the batch is closed.
	effectBytes int
	// backlogBytes is that of the committer once the batch is closed.
	backlogBytes int64
	proposedAt   time.Duration
	// result is what Raft reported. It becomes the outcome once all earlier batches have theirs.
	result Outcome
	// onResolved holds the functions of Commit.AfterResolution.
	onResolved []func()
}

// proposer is the part of replica.LeaderTerm that a committer uses.
type proposer interface {
	ProposeWithCommitNotice(data []byte, onCommit func([]byte), done func(replica.Outcome, any))
	Confirm(done func(isConfirmed bool))
}

// CommitStats counts the batches of a leader term that were confirmed.
type CommitStats struct {
	BatchCount   uint64
	TotalLatency time.Duration
	// BacklogBytes is the size of uncommitted effects, without the uncounted ones of the open batch.
	BacklogBytes int64
}

// commitHooks connect a committer to its leader term. None may block.
type commitHooks struct {
	// isSuperseded reports whether the replica has begun a later leader term.
	isSuperseded func() bool
	// isApplicable reports whether the next entry to apply will be accepted.
	isApplicable func(entry []byte) bool
	// onApplied runs for each batch whose effects have reached the store, in order.
	onApplied func(sequence uint64)
	// onConfirmed, if set, runs before the waiters of a confirmed batch wake.
	onConfirmed      func(latency time.Duration)
	readExpiryMillis func() int64
}

// committer groups the commands of one leader term into batches and resolves them in order.
type committer struct {
	proposer proposer
	commitHooks
	startedAt time.Time

	// open is the batch that commands join. It is replaced before it is proposed, so its quorum
	// round starts after every command that loaded it. Replacing it takes the mutexes of all stripes.
	open atomic.Pointer[batch]
	// backlogBytes omits the open batch, so that commands only read it.
	backlogBytes atomic.Int64
	backlogLimit backlogLimit
	// dueAt is the time from which a Submit proposes the open batch, although an earlier one found
	// it not due. Arrivals thus stand in for a timer, which is coarser and costs a wakeup.
	dueAt atomic.Int64
	_     cpu.CacheLinePad

	stripes [stripeCount + 1]stripe

	// mutex is taken before those of the stripes.
	mutex sync.Mutex
	// closed holds the unresolved batches before open; the first inFlightCount are proposed.
	closed        []*batch
	inFlightCount int
	// isProposing admits one goroutine at a time to the proposer, which keeps batches in order.
	isProposing bool
	// hasFailed is set by the first batch that is not confirmed. Later commands may have read it.
	hasFailed bool
	isEnded   bool
	// spareEntry is the buffer of a proposed entry, which the proposer has copied.
	spareEntry []byte
	schedule   commitSchedule
	stats      CommitStats
}

func newCommitter(p proposer, hooks commitHooks) *committer {
	c := &committer{proposer: p, commitHooks: hooks, startedAt: time.Now()}
	c.dueAt.Store(int64(never))
	c.openBatch(1)
	return c
}

func (c *committer) openBatch(sequence uint64) {
	c.open.Store(&batch{committer: c, sequence: sequence, resolved: make(chan struct{}), finished: make(chan struct{})})
}

// addRead returns the commit future of a command without effects that has finished executing.
func (c *committer) addRead() CommitFuture { return CommitFuture{batch: c.open.Load()} }

// addEffects copies the effects of one transaction into the open batch, after the earlier effects
// in the stripe at index. It appends record to the recordStripe of the same batch.
func (c *committer) addEffects(effects, record effects.Effects, index stripeIndex) CommitFuture {
	s := &c.stripes[index]
	s.mutex.Lock()
	if s.getUncountedBytes()+len(effects) > maxUncountedBytes || len(record) > 0 && !c.stripes[recordStripe].tryAppend(record) {
		s.mutex.Unlock()
		return c.addAndCountEffects(effects, record, s)
	}
	s.effects = append(s.effects, effects...)
	future := CommitFuture{batch: c.open.Load(), hasEffects: true}
	s.mutex.Unlock()
	return future
}

func (c *committer) addAndCountEffects(effects, record effects.Effects, s *stripe) CommitFuture {
	c.mutex.Lock()
	b := c.open.Load()
	if c.isEnded {
		c.mutex.Unlock()
		return CommitFuture{batch: b, hasEffects: true}
	}
	if len(record) > 0 {
		b.effectBytes += c.stripes[recordStripe].appendAndCount(record)
	}
	s.mutex.Lock()
	b.effectBytes += s.getUncountedBytes() + len(effects)
	if b.effectBytes < maxBatchBytes {
		s.effects = append(s.effects, effects...)
		s.countedBytes = len(s.effects)
		s.mutex.Unlock()
		c.mutex.Unlock()
	} else {
		s.mutex.Unlock()
		c.closeOpenBatch(effects)
		c.proposeAndUnlock()
	}
	return CommitFuture{batch: b, hasEffects: true}
}

func (c *committer) isBacklogged() bool { return c.backlogBytes.Load() >= c.backlogLimit.getBytes() }

// closeOpenBatch builds the entry of the open batch from the stripes and lastEffects.
func (c *committer) closeOpenBatch(lastEffects effects.Effects) {
	b := c.open.Load()
	b.effectBytes = len(lastEffects)
	for i := range c.stripes {
		c.stripes[i].mutex.Lock()
		b.effectBytes += len(c.stripes[i].effects)
	}
	c.dueAt.Store(int64(never))
	c.openBatch(b.sequence + 1)
	if b.effectBytes > 0 {
		b.entry, c.spareEntry = appendEntryHeader(slices.Grow(c.spareEntry[:0], entryHeaderBytes+b.effectBytes), kindEffects), nil
	}
	for i := range c.stripes {
		s := &c.stripes[i]
		b.entry = append(b.entry, s.effects...)
		s.effects, s.countedBytes = s.effects[:0], 0
		s.mutex.Unlock()
	}
	b.entry = append(b.entry, lastEffects...)
	c.closed = append(c.closed, b)
	b.backlogBytes = c.backlogBytes.Add(int64(b.effectBytes))
}

// end fails the open batch, which was never proposed, and every command that joins it later.
func (c *committer) end() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if b := c.open.Load(); !c.isEnded {
		c.isEnded = true
		b.outcome.Store(int32(NotExecuted))
		close(b.resolved)
		for _, run := range b.onResolved {
			go run()
		}
		b.onResolved = nil
	}
}

func (c *committer) getTime() time.Duration { return time.Since(c.startedAt) }

// hasReached reads the clock only if the answer depends on it.
func (c *committer) hasReached(deadline time.Duration) bool {
	return deadline == 0 || deadline != never && c.getTime() >= deadline
}

// isOpenBatchDue arranges another call if a client waits for the open batch and it is not due.
func (c *committer) isOpenBatchDue() bool {
	if !c.open.Load().isSubmitted.Load() {
		return false
	}
	dueAt := c.schedule.getProposalTime(c.inFlightCount)
	if c.hasReached(dueAt) {
		return true
	}
	c.dueAt.Store(int64(dueAt))
	return false
}

func (c *committer) proposeDueBatches() {
	c.mutex.Lock()
	c.proposeAndUnlock()
}

// proposeAndUnlock proposes the batches that are due, and releases c.mutex.
func (c *committer) proposeAndUnlock() {
	defer c.mutex.Unlock()
	if c.isProposing {
		return
	}
	c.isProposing = true
	for {
		if c.inFlightCount == len(c.closed) {
			if c.isEnded || !c.isOpenBatchDue() {
				break
			}
			c.closeOpenBatch(nil)
		}
		b := c.closed[c.inFlightCount]
		c.inFlightCount++
		entry := b.entry
		b.entry, b.proposedAt = nil, c.getTime()
		c.schedule.lastProposalAt = b.proposedAt
		c.mutex.Unlock()
		c.propose(b, entry)
		c.mutex.Lock()
		if cap(entry) > cap(c.spareEntry) && cap(entry) <= 2*maxBatchBytes {
			c.spareEntry = entry
		}
	}
	c.isProposing = false
}

func (c *committer) propose(b *batch, entry []byte) {
	if entry == nil {
		c.proposer.Confirm(func(isConfirmed bool) {
			if isConfirmed {
				c.recordResult(b, Confirmed)
			} else {
				c.recordResult(b, NotExecuted)
			}
		})
		return
	}
	var onCommit func([]byte)
	if len(entry) >= minEarlyConfirmationBytes {
		// Until the entry is applied, later commands read its effects from the overlay.
		onCommit = func(committed []byte) {
			if c.isApplicable(committed) {
				c.recordResult(b, Confirmed)
			}
		}
	}
	c.proposer.ProposeWithCommitNotice(entry, onCommit, func(outcome replica.Outcome, applyResult any) {
		if err, isRejected := applyResult.(error); isRejected {
			// Later batches were computed from these effects, so the leader term cannot continue.
			panic(err)
		}
		if b.isApplied = outcome == replica.Committed; b.isApplied {
			c.onApplied(b.sequence)
		}
		close(b.finished)
		switch outcome {
		case replica.Committed:
			c.recordResult(b, Confirmed)
		case replica.Dropped:
			c.recordResult(b, NotExecuted)
		default:
			c.recordResult(b, Unknown)
		}
	})
}

func (c *committer) recordResult(b *batch, result Outcome) {
	c.mutex.Lock()
	if b.result == outcomePending {
		b.result = result
	}
	if result == Confirmed && b.effectBytes > 0 {
		// The commit of this entry proves that no other leader had acknowledged a write when the
		// earlier batches executed.
		for _, earlier := range c.closed {
			if earlier.sequence < b.sequence && !c.hasFailed {
				earlier.result = Confirmed
			}
		}
	}
	var storage [4]func()
	callbacks := storage[:0]
	for c.inFlightCount > 0 && c.isResolvable(c.closed[0]) {
		c.resolve(c.closed[0])
		callbacks, c.closed[0].onResolved = append(callbacks, c.closed[0].onResolved...), nil
		c.closed = slices.Delete(c.closed, 0, 1)
		c.inFlightCount--
	}
	hasFailed := c.hasFailed
	c.proposeAndUnlock()
	for _, run := range callbacks {
		if hasFailed {
			go run()
		} else {
			run()
		}
	}
}

// isResolvable keeps unconfirmed reads waiting for the writes after them: if one of those commits,
// redirecting the reads would execute them after it.
func (c *committer) isResolvable(b *batch) bool {
	if b.result == NotExecuted && b.effectBytes == 0 {
		return !slices.ContainsFunc(c.closed[:c.inFlightCount], func(later *batch) bool {
			return later.effectBytes > 0 && later.result == outcomePending
		})
	}
	return b.result != outcomePending
}

func (c *committer) resolve(b *batch) {
	outcome := b.result
	if c.hasFailed && b.effectBytes == 0 {
		outcome = NotExecuted
	}
	if outcome == Confirmed {
		latency := c.getTime() - b.proposedAt
		sample := commitSample{int64(b.effectBytes), b.backlogBytes, c.backlogBytes.Load(), latency, c.schedule.meanLatency}
		if c.schedule.recordLatency(latency, sample.followsShortBacklog()); b.effectBytes > 0 {
			c.backlogLimit.recordCommit(sample)
		}
		c.stats.BatchCount++
		c.stats.TotalLatency += latency
		if c.onConfirmed != nil {
			c.onConfirmed(latency)
		}
	} else {
		c.hasFailed = true
	}
	c.backlogBytes.Add(-int64(b.effectBytes))
	b.resolvedAtMillis = c.readExpiryMillis()
	b.outcome.Store(int32(outcome))
	close(b.resolved)
}

// getQueueingDelay returns how far the mean latency of a commit is above the lowest.
func (c *committer) getQueueingDelay() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.schedule.meanLatency - c.schedule.minLatency
}

func (c *committer) getStats() CommitStats {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stats := c.stats
	stats.BacklogBytes = c.backlogBytes.Load() + int64(c.open.Load().effectBytes)
	return stats
}
