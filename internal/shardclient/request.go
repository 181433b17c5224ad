package shardclient

import (
	"io"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// DefaultTimeout is above the duration of a failover, and below the shortest default timeout of a stock client.
	DefaultTimeout = 1800 * time.Millisecond
	// MaxWatchBytes bounds Request.Watches.
	MaxWatchBytes = wire.MaxWatchBytes
)

// Principal holds the credentials of a user. Client.Authenticate returns one pointer for equal credentials.
type Principal struct {
	Username, Password string
	// Role is as in wire.Login. It is empty until a node has accepted the credentials.
	Role string
}

// Request is what a caller asks of one slot or shard.
type Request struct {
	// Mode is any but wire.ModeFence.
	Mode wire.Mode
	// Slot selects the shard. LastSlot is only for wire.ModeSlotRange.
	Slot, LastSlot slot.ID
	// OtherSlots are those of the later commands in wire.ModeShardPipeline, which needs EndsAtMove.
	OtherSlots []slot.ID
	// Tag is the keyspace.Tag of the first key, or 0. It selects the credit of a hot tag.
	Tag uint64
	// Shard selects the shard in wire.ModeShard.
	Shard api.ShardID
	// Payload holds CommandCount commands, each a RESP array of bulk strings, without MULTI and EXEC.
	// A pipeline has at most wire.MaxPipelineCommands.
	Payload      []byte
	CommandCount int
	// IsWrite must be set if executing any of the commands twice could differ from executing it once.
	IsWrite bool
	// AllowsFollower lets any replica answer a request that is no write.
	AllowsFollower bool
	// IsDeterministic lets a read with AllowsFollower get the result of an identical one.
	IsDeterministic bool
	// Protocol is the RESP version of the results. The default is 2.
	Protocol int
	// Principal is nil for a client that has not authenticated.
	Principal *Principal
	// Watches is for wire.ModeTransaction and for Result.WatchToken, and has one element in wire.ModeTrack.
	Watches []wire.Watch
	// ReportsReads asks for Result.Reads, which only the leader has.
	ReportsReads bool
	// EndsAtMove returns the call without a result or an error, and not executed, if its slot turns out to be on another shard,
	// or if its node lacks wire.ModeShardPipeline.
	EndsAtMove bool
	// ScriptCopies has at most wire.MaxScriptCopyCount elements.
	ScriptCopies []ScriptCopy
	// Wait is required in wire.ModeWait.
	Wait *Wait
	// ConnectionID identifies a sequence of calls. A call is not sent while an earlier one with the same ID and slot,
	// whose outcome was unknown, can still take effect. Calls with the ID 0 are independent.
	ConnectionID uint64
	// Deadline is the time of the answer at the latest, unless the request's own execution or transfer is long.
	// The default is Config.RequestTimeout after Submit, and none in wire.ModeWait.
	Deadline time.Time
	// MaxExtension, if not 0, bounds the time by which the request's work, its reply or its fence may exceed Deadline.
	MaxExtension time.Duration
	// MaxCreditWait, if not 0, refuses the request as overload once it has lacked credit for that long.
	MaxCreditWait time.Duration
	// PriorWorkDuration is the work of the earlier calls of the same command, which counts toward a long execution or transfer.
	PriorWorkDuration time.Duration

	// preferredAddress, if set, names the node that gets a request without a leader while it is usable.
	preferredAddress string
}

// ScriptCopy is wire.ScriptCopy with the time from which each attempt computes its age.
type ScriptCopy struct {
	SHA        []byte
	ReceivedAt time.Time
}

// Wait describes a blocked command. The requests for several slots may share one.
type Wait struct {
	// Start is when the client blocked. End is when the node answers that the command still blocks, or zero for never.
	Start, End time.Time
	// IsResumed is set if an earlier call of the client was interrupted. The node then queues even the first attempt by Start.
	IsResumed bool
	// OnQueued, if set, is called under a lock of the client whenever a node has queued the request.
	OnQueued func()
}

// SkipCommands removes the first count commands.
func (r *Request) SkipCommands(count int) {
	for range count {
		_, r.Payload = resp.PeekArguments(nil, r.Payload)
	}
	r.CommandCount -= count
}

// Result holds the results of a prefix of a request's commands. If a pipeline has commands without a result, and neither
// Err nor IsBlocked is set, then Count is at least 1 (but see Request.EndsAtMove), the rest was not executed, and the caller submits it again.
type Result struct {
	// Count is the number of results.
	Count int
	// Payload holds the results in RESP.
	Payload []byte
	// Lengths holds the size of each result but the last.
	Lengths []int
	// Stream, if set, continues the last result, which the node sends as fast as it is read. The caller must close it, and
	// may keep it beyond the handler. Its Read blocks; an error other than io.EOF leaves the result incomplete.
	Stream io.ReadCloser
	// Detail is the token of wire.ModeWatch, the role of wire.ModePing, or the state of a blocked command.
	Detail []byte
	// ClientTimeout is as in wire.Reply.
	ClientTimeout wire.ClientTimeout
	// Reads and HasReads are as in wire.Reply.
	Reads    []wire.Read
	HasReads bool
	// WatchToken is as in wire.Reply.
	WatchToken []byte
	// LastSlot ends the slots that the result of wire.ModeSlotRange covers.
	LastSlot slot.ID
	// IsBlocked means that the first command without a result would block. A wait has then reached its end, or was cancelled.
	IsBlocked bool
	// Err, unless it is the zero value, concerns the commands without a result: with the kind outcome.Unknown all of them,
	// and otherwise the first, after which none was executed.
	Err outcome.Error
	// WorkDuration is a lower bound on the request's own execution and transfer, which omits up to two wire.RunningInterval.
	WorkDuration time.Duration
	// WaitDuration is a lower bound on the remaining time between Submit and a node's reply, such as that of a failover.
	WaitDuration time.Duration
	// IsDenied means that Err rejects the credentials of the principal.
	IsDenied bool
}

// IsLong reports whether the request's own work has entitled it to outlast its deadline.
func (r *Result) IsLong() bool { return r.WorkDuration >= longWorkDuration }

// Handler receives the result of a call.
type Handler interface {
	// HandleResult is called once for each Submit, never from within Submit or Cancel, and without a lock of the client. It may
	// call both, also on the same call. It must not block, because it delays the other replies of a node. The byte slices of
	// call.Result are valid until it returns or submits the call again, except that it may keep a Payload above wire.MaxBodyBytes.
	HandleResult(call *Call)
}

// ReplyLimiter is an optional part of a Handler, which bounds the memory of the replies that take several frames.
type ReplyLimiter interface {
	// AdmitReply is called with the size of such a reply so far, under a lock of the client. After false, a read is refused
	// with the cause outcome.Memory, and a write gets the outcome that its shard has stored.
	AdmitReply(byteCount int) bool
	// CanBufferReply follows AdmitReply. After false, the rest of the reply may become Result.Stream, whose loss cannot be hidden.
	// That rest belongs to the command at commandIndex of the request.
	CanBufferReply(commandIndex int) bool
}

// HandlerFunc adapts a function to Handler.
type HandlerFunc func(call *Call)

// HandleResult implements Handler.
func (f HandlerFunc) HandleResult(call *Call) { f(call) }
