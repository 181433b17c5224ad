package command

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/base/invariants"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/script"
	"github.com/slotkv/slotkv/internal/storage"
)

// ContainsPanics is false in tests, so that a panic fails them. Only a test of the containment sets it.
var ContainsPanics = !invariants.Enabled

// panicLogLimiter bounds the log of a defect that the sweeper meets in each pass.
var panicLogLimiter = rate.Sometimes{First: 20, Interval: 10 * time.Second}

// panicGuard turns a panic into an error that matches script.ErrInternal, and so fails the whole request. A crash
// would make the client resend the request to the next leader, and that leader's sweeper repeat the step.
type panicGuard struct {
	// hasFatalPanic keeps the Run of a script from containing a panic that the Run of its command has not.
	hasFatalPanic bool
}

// run calls work, which may use txn unless that is nil. listKeys, if set, returns the keys that work uses.
func (g *panicGuard) run(operation string, txn *storage.Txn, listKeys func() [][]byte, work func() error) (err error) {
	hasReturned := false
	defer func() {
		if hasReturned || txn != nil && txn.IsUnwinding() {
			return
		}
		if g.hasFatalPanic = g.hasFatalPanic || !ContainsPanics || !isPanicConfined(); g.hasFatalPanic {
			return
		}
		failure := recover()
		err = convertPanic(failure, listKeys)
		attributes := []any{"operation", operation, "error", err, "panic", fmt.Sprintf("%.1024s", fmt.Sprint(failure)), "stack", string(debug.Stack())}
		if txn != nil {
			attributes = append(attributes, "slot", txn.GetSlot())
		}
		panicLogLimiter.Do(func() { slog.Error("an operation panicked and was rolled back", attributes...) })
	}()
	err = work()
	hasReturned = true
	return err
}

// corruptionError is the reply to a request that has read a corrupt value.
type corruptionError string

func (e corruptionError) Error() string { return string(e) }

func (corruptionError) Unwrap() error { return script.ErrInternal }

func convertPanic(failure any, listKeys func() [][]byte) error {
	cause, _ := failure.(error)
	var keys [][]byte
	if recordError, isRecord := errors.AsType[*keyspace.CorruptRecordError](cause); isRecord {
		keys = [][]byte{recordError.Key}
	} else if !errors.Is(cause, ranktree.ErrCorrupt) {
		return script.ErrInternal
	} else if listKeys != nil {
		keys = listKeys()
	}
	const maxNamedKeyCount = 8
	switch {
	case len(keys) == 1:
		return corruptionError(fmt.Sprintf("ERR key %s is corrupt, and the request was rolled back; DEL removes the key", keyspace.QuoteKey(keys[0])))
	case len(keys) == 0 || len(keys) > maxNamedKeyCount:
		return corruptionError("ERR a key is corrupt, and the request was rolled back; slotkv verify names the key, and DEL removes it")
	}
	names := make([]string, len(keys))
	for index, key := range keys {
		names[index] = keyspace.QuoteKey(key)
	}
	return corruptionError(fmt.Sprintf("ERR one of the keys %s is corrupt, and the request was rolled back; slotkv verify names the key, and DEL removes it", strings.Join(names, ", ")))
}

// runContained is panicGuard.run for work on the transaction, which the caller rolls back after an error.
func (c *Context) runContained(operation string, listKeys func() [][]byte, work func() error) error {
	err := c.panicGuard.run(operation, c.Txn, listKeys, work)
	if errors.Is(err, script.ErrInternal) {
		c.ForgetExpirations() // ReplayExpirations could reach the same defect.
	}
	return err
}

func (c *Context) callHandler(command *Command, args [][]byte) error {
	return c.runContained(command.FullName, func() [][]byte { return command.AppendKeys(nil, args) }, func() error { return command.Handler(c) })
}

// RunSweepStep runs a step of a keyspace.Sweeper. After an error the caller drops its effects.
// If it were inlined, its closure would be named after the caller's package, which isPanicConfined refuses.
//
//go:noinline
func (c *Context) RunSweepStep(step func()) error {
	return c.runContained("sweep", nil, func() error { step(); return nil })
}

// RunDeferredExpiry runs the work that a keyspace.ExpiryScheduler has accepted. After an error the caller drops its effects.
// Like RunSweepStep, it must not be inlined.
//
//go:noinline
func (c *Context) RunDeferredExpiry(expire func(keyspace.PartialCommitFunc) error, commitPart keyspace.PartialCommitFunc) error {
	return c.runContained("expiry of hash fields", nil, func() error { return expire(commitPart) })
}

// CollectGarbage follows the last command of a transaction. After an error the caller drops its effects.
// Like RunSweepStep, it must not be inlined.
//
//go:noinline
func (c *Context) CollectGarbage() error {
	return c.runContained("collection of garbage", c.ListCollectedKey, func() error { c.CollectGarbageForInserts(); return nil })
}

// visitSlots is Host.VisitSlots, whose frames a panic of visit must not cross.
func (c *Context) visitSlots(first slot.ID, visit func(slot.ID) error, accept func(slot.ID) (more bool)) error {
	return c.Host.VisitSlots(c, first, func(id slot.ID) error {
		return c.runContained("visit of a slot", nil, func() error { return visit(id) })
	}, accept)
}

// isPanicConfined reports whether the stack from the running panic to the innermost panicGuard.run has only frames
// whose state belongs to the transaction. Those of the store, the shard and the server may hold shared locks.
func isPanicConfined() bool {
	const maxFrameCount = 1024
	programCounters := make([]uintptr, maxFrameCount)
	frames := runtime.CallersFrames(programCounters[:runtime.Callers(0, programCounters)])
	for {
		frame, hasMore := frames.Next()
		name, isOwn := strings.CutPrefix(frame.Function, "github.com/slotkv/slotkv/internal/")
		switch {
		case name == "redis/command.(*panicGuard).run":
			return true
		case !hasMore, isOwn && !strings.HasPrefix(name, "redis/"):
			return false
		}
	}
}
