package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shard/deduplication"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// maxStoredResultBytes bounds the results of one row. A larger result is only sent.
const maxStoredResultBytes = 1 << 20

const (
	// resultExpiryInterval is far above the time for which a router waits for a result.
	resultExpiryInterval   = 5 * time.Minute
	routersPerExpiryCommit = 64
)

// Attempt is one request of a router, whose commands run as consecutive Requests with one reply writer. Each command that takes
// effect commits its result in the same entry.
type Attempt struct {
	ID deduplication.AttemptID
	// ResultLengths holds the sizes of the finished commands' results, with which the reply writer starts. The caller extends it.
	ResultLengths []int
	// HasSideEffects, which Request.Run may set, marks a command that takes effect outside the store, such as a publication.
	HasSideEffects bool
	// OmitsResult marks a write that has no result and may be repeated. It gets no row, but a fence stops it.
	OmitsResult bool

	// The first storedCount results, of storedBytes together, are in earlier rows.
	storedCount, storedBytes int
	results                  deduplication.Results
}

// Reset prepares the attempt for another request, and keeps its buffers.
func (a *Attempt) Reset(id deduplication.AttemptID) {
	*a = Attempt{ID: id, ResultLengths: a.ResultLengths[:0], results: deduplication.Results{Lengths: a.results.Lengths}}
}

// GetStoredBytes returns the size of the results that no later write has to store.
func (a *Attempt) GetStoredBytes() int { return a.storedBytes }

// prepareResults collects the row of the running command. Unless isComplete, its result is not known yet.
func (a *Attempt) prepareResults(reply *resp.Writer, isComplete bool) {
	lengths, end := append(a.results.Lengths[:0], a.ResultLengths[a.storedCount:]...), a.storedBytes
	for _, length := range lengths {
		end += length
	}
	isTruncated := !isComplete || reply.HasStreams() || reply.Len()-end > maxStoredResultBytes
	if !isTruncated {
		lengths, end = append(lengths, reply.Len()-end), reply.Len()
	}
	payload := reply.GetBufferedBytes()[a.storedBytes:end]
	a.results = deduplication.Results{FirstIndex: a.storedCount, Lengths: lengths, Payload: payload, IsTruncated: isTruncated}
}

// prepareAttempt returns the attempt whose row must commit with the running request, or nil. A request that has failed or only
// reads needs none: it deletes only expired keys, so it may run again.
func (x *execution) prepareAttempt(c *command.Context, runError error) *Attempt {
	r := x.request
	if r.Attempt == nil || runError != nil || !r.Attempt.HasSideEffects && !c.IsSlotFlushed && (!r.IsWrite || !c.HasEffects()) {
		return nil
	}
	if !r.Attempt.OmitsResult {
		r.Attempt.prepareResults(c.Reply, x.shardRequest == nil)
	}
	return r.Attempt
}

// attemptTable is the deduplication table of a leader term.
type attemptTable struct {
	// table is nil until it has been loaded.
	table atomic.Pointer[deduplication.Table]
	// mutex is held from each change of the table until its effects have joined the open batch.
	mutex sync.Mutex
}

// loadAttemptTable returns nil if the leader term has ended. r is the request that waits for it, or nil.
func (l *Leader) loadAttemptTable(r *Request) *deduplication.Table {
	if table := l.attempts.table.Load(); table != nil {
		return table
	}
	r.announceWait()
	generation := l.shard.GetReplica().GetStatus().Generation
	state := &l.slots[storage.MetadataSlot]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if table := l.attempts.table.Load(); table != nil || l.hasEnded() {
		return table
	}
	var txn storage.Txn
	defer txn.End()
	l.overlay.Begin(&txn, storage.MetadataSlot)
	records := txn.NewIterator([]byte(deduplication.KeyPrefix), []byte(deduplication.KeyPrefixEnd))
	defer records.Close()
	table, err := deduplication.LoadTable(deduplication.DefaultLimits, generation, func(yield func(key, value []byte) bool) {
		for records.First(); records.Valid() && yield(records.Key(), records.Value()); {
			records.Next()
		}
	})
	if err != nil {
		panic(fmt.Errorf("load the deduplication table: %w", err))
	}
	l.attempts.table.Store(table)
	l.shard.stateChanged.broadcast()
	return table
}

// runResultExpiry deletes the stored results of routers until the leader term ends.
func (l *Leader) runResultExpiry() {
	for l.sleep(resultExpiryInterval) {
		table := l.attempts.table.Load()
		l.attempts.mutex.Lock()
		ids := table.ListRouters()
		l.attempts.mutex.Unlock()
		for chunk := range slices.Chunk(ids, routersPerExpiryCommit) {
			var future CommitFuture
			for _, id := range chunk {
				l.attempts.mutex.Lock()
				if record := table.ExpireResults(id); len(record) > 0 {
					future = l.committer.addEffects(nil, record, 0)
				}
				l.attempts.mutex.Unlock()
			}
			future.Wait()
		}
	}
}

// GetAttemptPosition returns a value for deduplication.AttemptID.SincePosition. It is 0 unless this replica leads and has loaded its table.
func (s *Shard) GetAttemptPosition() uint64 {
	if leader := s.GetLeader(); leader != nil {
		if table := leader.attempts.table.Load(); table != nil {
			return table.ComputePosition(s.store.GetAppliedIndex())
		}
	}
	return 0
}

// beginRecord returns the effects of the row of a, which may be nil. If there are any, the caller holds the table's mutex and must
// pass them to submitRecord.
func (l *Leader) beginRecord(a *Attempt) (record effects.Effects, _ Status) {
	if a == nil {
		return nil, Executed
	}
	l.attempts.mutex.Lock()
	table, appliedIndex := l.attempts.table.Load(), l.shard.store.GetAppliedIndex()
	var err error
	if a.OmitsResult {
		// The write holds the locks of its tags, so it also precedes the commands that follow a later fence.
		err = table.CheckAttempt(a.ID, appliedIndex)
	} else if record, err = table.RecordResults(a.ID, &a.results, appliedIndex); err == nil {
		a.storedCount, a.storedBytes = a.storedCount+len(a.results.Lengths), a.storedBytes+len(a.results.Payload)
		return record, Executed
	}
	l.attempts.mutex.Unlock()
	switch {
	case err == nil:
		return nil, Executed
	case errors.Is(err, deduplication.ErrFenced):
		return nil, Fenced
	default:
		return nil, Evicted
	}
}

// submitRecord adds effects and the result of beginRecord to one batch.
func (l *Leader) submitRecord(effects, record effects.Effects, index stripeIndex) CommitFuture {
	if record != nil {
		defer l.attempts.mutex.Unlock()
	}
	return l.committer.addEffects(effects, record, index)
}

// commitRecord commits the row of a request that has no effects.
func (l *Leader) commitRecord(a *Attempt) (CommitFuture, Status) {
	record, status := l.beginRecord(a)
	if status != Executed {
		return CommitFuture{}, status
	}
	return l.submitRecord(nil, record, 0), Executed
}

// Fence is the end of an attempt. It takes effect at once, and is durable when its results are available.
type Fence struct {
	shard    *Shard
	sequence uint64
	future   CommitFuture
	rowKeys  [][]byte
	err      error
}

// ErrNotLeader means that a fence must be repeated on the shard's current leader.
var ErrNotLeader = errLeaderTermEnded

// StartFence keeps the attempt id from taking any further effect, whichever slot it addresses. beforeWait precedes a wait.
func (s *Shard) StartFence(id deduplication.AttemptID, beforeWait func()) (*Fence, error) {
	l := s.GetLeader()
	if l != nil && l.attempts.table.Load() == nil {
		beforeWait()
	}
	if l == nil || l.loadAttemptTable(nil) == nil {
		return nil, ErrNotLeader
	}
	f := &Fence{shard: s, sequence: id.Sequence}
	l.attempts.mutex.Lock()
	defer l.attempts.mutex.Unlock()
	var record effects.Effects
	record, f.rowKeys, f.err = l.attempts.table.Load().Fence(id, s.store.GetAppliedIndex())
	f.future = l.committer.addEffects(nil, record, 0)
	return f, nil
}

// Submit starts the commit of the fence, and returns a channel that is closed when its outcome is known.
func (f *Fence) Submit() <-chan struct{} { return f.future.Submit() }

// WaitForResults returns all that the attempt has committed. It fails with ErrNotLeader or deduplication.ErrEvicted.
func (f *Fence) WaitForResults() (deduplication.Results, error) {
	isApplied, _ := f.future.waitUntilApplied(context.Background()) // Only the end of the context fails it.
	if !isApplied || !f.shard.followerReadLock.TryRLock() {
		return deduplication.Results{}, ErrNotLeader
	}
	defer f.shard.followerReadLock.RUnlock()
	if f.err != nil {
		return deduplication.Results{}, f.err
	}
	values := make([][]byte, len(f.rowKeys))
	for index, key := range f.rowKeys {
		values[index], _ = f.shard.store.Get(storage.MetadataSlot, key)
	}
	// Stopping releases the reads that wait for a missing table, without its records.
	if f.shard.GetReplica().IsStopped() {
		return deduplication.Results{}, ErrNotLeader
	}
	return deduplication.MergeRows(f.sequence, values)
}
