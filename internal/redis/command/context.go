package command

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/script"
)

const (
	// MaxEffectBytes bounds the effects of one transaction.
	MaxEffectBytes = keyspace.MaxEffectBytes
	// MaxArgumentBytes bounds one argument.
	MaxArgumentBytes = 32 << 20
	// argumentOverheadBytes estimates the slice of an argument, and what a command derives from it.
	argumentOverheadBytes = 128
)

// Host is what commands need from the shard that executes them.
type Host interface {
	// VisitSlots runs visit as a transaction on each owned slot from first on, in order. visit may
	// run more than once for a slot, and accept follows the run that counts. It is for ScopeShard commands.
	VisitSlots(c *Context, first slot.ID, visit func(slot.ID) error, accept func(slot.ID) (more bool)) error

	// GetOwnedSlots returns the slots that VisitSlots would visit now.
	GetOwnedSlots() slot.Set

	// ResolveOwnership precedes VisitSlots. It completes the imports of slots that their source has handed off, and
	// returns those of slots whose owner is unknown.
	ResolveOwnership(slots slot.Set) (unresolved slot.Set)

	// RecordFlush follows a flush of the shard. It returns the slots that have moved from it to a shard that was flushed
	// shortly before they arrived, or that cannot be asked.
	RecordFlush(flushed slot.Set) (missed slot.Set, err error)

	script.Scheduler

	// RequiresWatch reports whether EXEC may write key only if its connection watches it.
	RequiresWatch(key []byte) bool

	// ListIdentityPatterns returns the glob patterns of the keys that only a request with an identity may write.
	ListIdentityPatterns() [][]byte

	// RequireLeader does not return on a follower, which passes the request to the leader instead.
	RequireLeader()

	// GetLeaderMillis returns a time since the request's arrival at which the leader had all that the transaction
	// reads. On a follower c.NowMillis is only an upper bound, and the call may restart the transaction.
	GetLeaderMillis(c *Context) int64

	// These methods access the replicated scripts. A script of StoreScript stays until FlushScripts.
	LookupScript(sha string) (body []byte, ok bool)
	StoreScript(sha string, body []byte) error
	StoreEvictableScript(sha string, body []byte) error
	FlushScripts() error

	// CommitPart commits the effects of c.Txn so far, which clients cannot observe,
	// as their own log entry, lets other commands of the slot run, and continues
	// with an empty Txn. From the first call on, no other command changes the keys
	// that listKeys returns, or any key of the locked tags if it returns nil. CommitPart is
	// never called while c.IsNested. The host must honor c.SweepAtMillis and
	// c.ModifiedKeys even if the command fails afterwards. It updates c.PartDelayMillis.
	CommitPart(c *Context, listKeys func() [][]byte) error
}

// Publisher is what SPUBLISH needs from the connection that runs it.
type Publisher interface {
	// PreparePublication copies a message, which is delivered if and when the running transaction commits.
	PreparePublication(channel, payload []byte) (subscriberCount int, err error)
	// DiscardPublications drops the messages that the running transaction has prepared.
	DiscardPublications()
}

// Context is the state of one transaction: a command, an EXEC or a script. It
// is reusable after Reset.
type Context struct {
	// Transaction holds the inputs Txn and NowMillis, and the outputs
	// ModifiedKeys, IsSlotFlushed and SweepAtMillis.
	keyspace.Transaction

	Args  [][]byte
	Reply *resp.Writer
	Host  Host
	// Publisher is nil in a preload, whose effects are discarded.
	Publisher Publisher
	// OnRead, if set, follows each read-only command that succeeds, also inside a script.
	OnRead func(command *Command, args [][]byte)
	// OnRun, if set, precedes each command, also one that ONCE wraps.
	OnRun func(command *Command, args [][]byte)
	// StreamObserver, if set, is retained by the streams of the reply.
	StreamObserver StreamObserver
	// ScriptTimeLimit replaces the default unless it is 0.
	ScriptTimeLimit time.Duration
	// Clock is the source of NowMillis. It is nil outside a node.
	Clock *hlc.Clock
	// IsTimeDisputed means that NowMillis is only the earliest of the replicas' times, from which no expiry may be computed.
	IsTimeDisputed bool
	// ScriptCopies has the SHA-1 of each script whose body a router has supplied for EVALSHA. The value is false if it predates SCRIPT FLUSH.
	ScriptCopies map[string]bool
	// ArrivalMillis is when the request was received, or 0.
	ArrivalMillis int64
	// PartDelayMillis is the time from NowMillis until the last CommitPart has regained its locks, or 0.
	// The command takes effect at the end of that delay.
	PartDelayMillis int64
	// IsNested is set inside MULTI or a script, where a command can neither
	// block, commit a part nor stream its reply.
	IsNested bool
	// StoresReply is set if the reply commits with the effects. A streamed one cannot, so memory pressure streams none earlier.
	StoresReply bool
	// Resumed is set while a blocked command runs again, to the error of its first run.
	Resumed *BlockedError
	// LacksRequiredWatch is the output of a RunTransaction that has replied with null for that reason.
	LacksRequiredWatch bool
	// RelativeExpiries is an output, which spans the expiries that have been computed from NowMillis.
	RelativeExpiries ExpiryRange
	// PublicationCount grows with each message that a command publishes.
	PublicationCount int

	// onceArgs holds the arguments of ONCE while it runs the command that it wraps,
	// whose whole reply it needs in Reply's buffer.
	onceArgs [][]byte
	// storedTokens lists the tokens that ONCE has stored in this transaction.
	storedTokens []storedToken
	// hasIdentity is set while REQUEST, ONCE or an import runs commands.
	hasIdentity   bool
	failedRequest failedRequest
	// partCount grows with each part that a multi-entry write commits.
	partCount int
	// watchGuard is the WriteGuard during EXEC.
	watchGuard watchGuard
	// hasSkippedWait is set by a blocking command that replies with null because of IsNested.
	hasSkippedWait bool
	panicGuard     panicGuard
	numberBuffer   [32]byte
}

// Reset clears the outputs of the previous transaction.
func (c *Context) Reset() {
	c.Transaction.Reset()
	c.storedTokens, c.LacksRequiredWatch, c.PartDelayMillis, c.RelativeExpiries = nil, false, 0, ExpiryRange{}
	c.failedRequest = failedRequest{}
}

// Run executes a command that Lookup resolved from args. The text of a returned
// error is the RESP error; the caller drops the effects and the partial reply.
func (c *Context) Run(command *Command, args [][]byte) error {
	outerArgs, outerScratchBytes := c.Args, c.Meter.GetScratchBytes()
	if !c.Meter.ChargeScratch(argumentOverheadBytes * len(args)) {
		return membudget.ErrExhausted
	}
	if command.Has(Write) && command.Scope == ScopeSlot {
		if err := c.checkRequiredIdentity(command, args); err != nil {
			return err
		}
	}
	if c.OnRun != nil {
		c.OnRun(command, args)
	}
	c.Args = args
	err := c.callHandler(command, args)
	c.Args = outerArgs
	if refusal := c.Meter.GetError(); refusal != nil && !errors.Is(err, script.ErrInternal) {
		return refusal
	}
	// A streamed reply keeps the command's cursors, and so their charge.
	if c.IsNested {
		c.Meter.RefundScratch(outerScratchBytes)
	}
	if err == nil && c.OnRead != nil && command.Has(ReadOnly) {
		c.OnRead(command, args)
	}
	if err == nil && command.Has(Write) && command.Scope == ScopeSlot && c.Txn != nil {
		c.guardWrittenKeys(command, args)
		return cmp.Or(c.CheckNewKeys(), c.CheckEffectSize())
	}
	return err
}

// GetPartialCommitFunc returns the argument for keyspace.Transaction.StartMultiEntryWrite, for a
// command that uses only the keys in its arguments.
func (c *Context) GetPartialCommitFunc() keyspace.PartialCommitFunc {
	return c.getPartialCommitFuncLocking((*Context).listDeclaredKeys)
}

func (c *Context) getPartialCommitFuncLocking(listKeys func(*Context) [][]byte) keyspace.PartialCommitFunc {
	if c.IsNested {
		return nil
	}
	return func() error {
		c.partCount++
		return c.Host.CommitPart(c, func() [][]byte { return listKeys(c) })
	}
}

func (c *Context) listDeclaredKeys() [][]byte {
	args := c.Args
	if c.onceArgs != nil {
		args = c.onceArgs
	}
	command, _ := Lookup(args) // The command is running, so it exists.
	return command.AppendKeys(nil, args)
}

// CountSteps is called by each loop that can run long without reading c.Txn, with its work in units
// of about 200 ns. It lets other commands run, and does not return if the transaction has to end.
func (c *Context) CountSteps(stepCount int) { c.Txn.CountSteps(stepCount) }

// ListKeys returns up to maxKeys keys of the slot of c.Txn.
func ListKeys(c *Context, maxKeys int) [][]byte {
	var keys [][]byte
	for position := uint64(0); len(keys) < maxKeys; {
		position, _ = c.ScanKeys(position, keyspace.PositionLimit, int64(maxKeys-len(keys)), func(key []byte, _ keyspace.Type) {
			c.Txn.ChargeScratch(len(key) + argumentOverheadBytes)
			keys = append(keys, bytes.Clone(key))
		})
		if position == 0 {
			break
		}
	}
	return keys[:min(len(keys), max(maxKeys, 0))]
}
