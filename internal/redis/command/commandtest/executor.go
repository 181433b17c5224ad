// Package commandtest runs commands against an in-memory store, without
// replication or sockets.
package commandtest

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

// StartMillis is the initial value of Executor.Context.NowMillis.
const StartMillis = 1_700_000_000_000

// Executor is a command.Host that owns all slots and commits at once. Tests may
// set Context.NowMillis, Context.IsNested and Context.Reply.Protocol.
type Executor struct {
	// RequiredWatchPattern matches the keys that require a watch, unless it is empty.
	RequiredWatchPattern string
	// IdentityPatterns match the keys that require an identity.
	IdentityPatterns [][]byte
	// ClusterVersion replaces clusterversion.Latest unless it is 0.
	ClusterVersion clusterversion.Version

	Store   *storage.Store
	Context *command.Context
	// OnPartialCommit, if set, runs after each partial commit; its error fails the command.
	OnPartialCommit func() error
	// LastEffects is what the last transaction committed, partial commits excluded.
	LastEffects effects.Effects
	// MaxEffectBytes is the size of the largest entry so far.
	MaxEffectBytes int
	// ProgressReportCount counts the points at which a command has offered to yield.
	ProgressReportCount int
	// OnProgressReport, if set, runs at each of those points.
	OnProgressReport func()

	t         testing.TB
	startTime time.Time
	overlay   *storage.Overlay
	txn       storage.Txn
	counters  keyspace.SlotCounters
	usedSlots map[slot.ID]struct{}
	scripts   map[string][]byte
}

// NewExecutor returns an executor over an empty store.
func NewExecutor(t testing.TB) *Executor { return NewExecutorOnStore(t, storagetest.NewStore(t)) }

// NewExecutorOnStore returns an executor over store, with empty buffers and no scripts.
func NewExecutorOnStore(t testing.TB, store *storage.Store) *Executor {
	e := &Executor{t: t, Store: store, usedSlots: map[slot.ID]struct{}{}, scripts: map[string][]byte{}}
	e.overlay, e.startTime, e.txn.Scheduler = e.Store.NewOverlay(), time.Now(), e
	e.Context = &command.Context{Reply: &resp.Writer{Protocol: resp.Protocol2}, Host: e}
	e.Context.NowMillis = StartMillis
	return e
}

// SetMemoryBudget makes Execute charge its commands to budget.
func (e *Executor) SetMemoryBudget(budget *membudget.Budget) {
	meter := &membudget.Meter{Reservation: membudget.Reservation{Budget: budget}}
	e.Context.Meter, e.Context.Reply.Meter, e.txn.Meter = meter, meter, meter
}

// SetReadOnly makes transactions fail with storage.ErrAborted at their first write, as on a follower.
func (e *Executor) SetReadOnly(isReadOnly bool) { e.txn.IsReadOnly = isReadOnly }

// ToArguments converts strings to command arguments.
func ToArguments(words ...string) [][]byte {
	args := make([][]byte, len(words))
	for index, word := range words {
		args[index] = []byte(word)
	}
	return args
}

// Execute runs one command as its own transaction, and appends its reply, which
// may hold streams, to Context.Reply. If the command fails, nothing is appended.
func (e *Executor) Execute(args [][]byte) error {
	row, err := command.Lookup(args)
	if err != nil {
		return err
	}
	id, hasKeys, err := row.FindSlot(args)
	if err != nil {
		return err
	}
	c := e.Context
	c.Reset()
	mark := c.Reply.GetMark()
	if c.Meter != nil {
		c.Meter.Start()
		defer c.Meter.Release()
		defer c.Meter.Stop()
	}
	if hasKeys {
		err = e.RunOnSlot(id, func() error { return c.Run(row, args) })
	} else {
		err = c.Run(row, args)
	}
	if err != nil {
		c.Reply.Truncate(mark)
	}
	return err
}

// RunOnSlot binds Context.Txn to a slot during run, and commits unless run fails.
func (e *Executor) RunOnSlot(id slot.ID, run func() error) error {
	e.overlay.Begin(&e.txn, id)
	e.counters.Load(keyspace.ReadCounters(&e.txn))
	e.Context.Txn, e.Context.Counters, e.Context.ClusterVersion = &e.txn, &e.counters, cmp.Or(e.ClusterVersion, clusterversion.Latest)
	e.usedSlots[id] = struct{}{}
	err := e.txn.Run(func() (err error) {
		if err = run(); err == nil {
			err = e.Context.CollectGarbage()
		}
		return err
	})
	if err != nil && !e.txn.IsAborted() {
		e.Context.ReplayExpirations()
		e.Context.StoreRequestFailure(err)
	}
	e.commit()
	e.Context.Txn = nil
	return err
}

func (e *Executor) commit() {
	e.LastEffects = e.LastEffects[:0]
	if e.Context.HasEffects() {
		e.Context.Commit(func() {
			e.LastEffects = append(e.LastEffects, e.txn.GetEffects()...)
			e.MaxEffectBytes = max(e.MaxEffectBytes, len(e.LastEffects))
			storagetest.Commit(e.Store, &e.txn)
		})
	}
	e.txn.End()
}

// DoRaw runs one command and returns its encoded reply or error.
func (e *Executor) DoRaw(words ...string) []byte {
	reply := e.Context.Reply
	defer reply.Reset()
	if err := e.Execute(ToArguments(words...)); err != nil {
		reply.WriteError(err.Error())
	}
	return bytes.Clone(reply.Bytes())
}

// Do runs one command and returns its reply as FormatReply does.
func (e *Executor) Do(words ...string) string {
	e.t.Helper()
	encoded := e.DoRaw(words...)
	value, consumed, err := resp.ParseValue(encoded)
	require.NoError(e.t, err)
	require.Equal(e.t, len(encoded), consumed, "the command must write exactly one reply")
	return FormatReply(value)
}

// Require runs the space-separated commandLine and checks its formatted reply.
func (e *Executor) Require(commandLine, expected string) {
	e.t.Helper()
	require.Equal(e.t, expected, e.Do(strings.Fields(commandLine)...), commandLine)
}

// FormatReply renders a reply without its types: 1, text, nil, [a b].
func FormatReply(value resp.Value) string {
	switch value.Kind {
	case resp.KindNull:
		return "nil"
	case resp.KindInteger, resp.KindBool:
		return strconv.FormatInt(value.Integer, 10)
	case resp.KindArray, resp.KindMap, resp.KindSet:
		elements := make([]string, len(value.Elements))
		for index, element := range value.Elements {
			elements[index] = FormatReply(element)
		}
		return "[" + strings.Join(elements, " ") + "]"
	}
	return string(value.Bytes)
}

// NewSweeper returns a function that runs a keyspace.Sweeper once on slot id.
func (e *Executor) NewSweeper(id slot.ID) (sweep func(maxKeys int) (nextMillis int64)) {
	sweeper := keyspace.NewSweeper(&e.Context.Transaction, func(_ []byte, step func()) bool {
		e.Context.Reset()
		return e.RunOnSlot(id, func() error { return e.Context.RunSweepStep(step) }) == nil
	})
	return func(maxKeys int) int64 { return sweeper.Sweep(&e.counters, maxKeys) }
}

// Sweep runs a keyspace.Sweeper once on the slot of key.
func (e *Executor) Sweep(key string, maxKeys int) (nextMillis int64) {
	return e.NewSweeper(slot.HashKey([]byte(key)))(maxKeys)
}

// CountStorageKeys returns the number of storage keys in the slot of key, by their first byte.
func (e *Executor) CountStorageKeys(key string) map[string]int {
	txn := storagetest.Begin(e.Store, slot.HashKey([]byte(key)))
	defer txn.End()
	counts := map[string]int{}
	iterator := txn.NewIterator(nil, nil)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		counts[string(iterator.Key()[:1])]++
	}
	return counts
}

// GetOwnedSlots implements command.Host.
func (e *Executor) GetOwnedSlots() slot.Set {
	return slot.NewSet(slices.Collect(maps.Keys(e.usedSlots))...)
}

// VisitSlots implements command.Host. It skips slots that were never used.
func (e *Executor) VisitSlots(_ *command.Context, first slot.ID, visit func(slot.ID) error, accept func(slot.ID) bool) error {
	for _, id := range slices.Sorted(maps.Keys(e.usedSlots)) {
		if id < first {
			continue
		}
		if err := e.RunOnSlot(id, func() error { return visit(id) }); err != nil || !accept(id) {
			return err
		}
	}
	return nil
}

// RecordFlush implements command.Host.
func (*Executor) RecordFlush(slot.Set) (slot.Set, error) { return slot.Set{}, nil }

// ResolveOwnership implements command.Host.
func (*Executor) ResolveOwnership(slot.Set) slot.Set { return slot.Set{} }

// RequireLeader implements command.Host.
func (*Executor) RequireLeader() {}

// GetLeaderMillis implements command.Host.
func (*Executor) GetLeaderMillis(c *command.Context) int64 { return c.NowMillis }

// Yield implements command.Host.
func (*Executor) Yield() {}

// IsAborted implements command.Host.
func (e *Executor) IsAborted() bool { return e.txn.HasRefusedWrite() }

// GetRunDuration implements command.Host.
func (e *Executor) GetRunDuration() time.Duration { return time.Since(e.startTime) }

// ReportProgress implements storage.Scheduler.
func (e *Executor) ReportProgress() {
	if e.ProgressReportCount++; e.OnProgressReport != nil {
		e.OnProgressReport()
	}
}

// ShouldDeferDiskRead implements storage.Scheduler.
func (*Executor) ShouldDeferDiskRead() bool { return false }

// LookupScript implements command.Host.
func (e *Executor) LookupScript(sha string) ([]byte, bool) {
	body, exists := e.scripts[sha]
	return body, exists
}

// StoreScript implements command.Host.
func (e *Executor) StoreScript(sha string, body []byte) error {
	e.scripts[sha] = bytes.Clone(body)
	return nil
}

// StoreEvictableScript implements command.Host. It evicts nothing.
func (e *Executor) StoreEvictableScript(sha string, body []byte) error {
	return e.StoreScript(sha, body)
}

// FlushScripts implements command.Host.
func (e *Executor) FlushScripts() error {
	clear(e.scripts)
	return nil
}

// CommitPart implements command.Host.
func (e *Executor) CommitPart(c *command.Context, _ func() [][]byte) error {
	require.False(e.t, c.IsNested, "a nested command must not commit a part")
	id := e.txn.GetSlot()
	e.commit()
	e.overlay.Begin(&e.txn, id)
	if e.OnPartialCommit != nil {
		// It may have used another executor on the store, with which a shard would share the counters.
		defer func() { e.counters.Load(keyspace.ReadCounters(&e.txn)) }()
		return e.OnPartialCommit()
	}
	return nil
}

// ListIdentityPatterns implements command.Host.
func (e *Executor) ListIdentityPatterns() [][]byte { return e.IdentityPatterns }

// RequiresWatch implements command.Host.
func (e *Executor) RequiresWatch(key []byte) bool {
	return e.RequiredWatchPattern != "" && command.MatchGlob([]byte(e.RequiredWatchPattern), key)
}
