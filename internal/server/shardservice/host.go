package shardservice

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// Host holds the rules that routed requests share with those of direct clients.
type Host interface {
	// OpenSession returns the role of a user, which lasts until session ends. An empty name stands for no credentials.
	OpenSession(user string, passwordHash auth.PasswordHash) (role auth.Role, session context.Context, err error)
	// GetLibrary returns the client library that user has declared, or "".
	GetLibrary(user string) string
	GetClientTimeout(user string) wire.ClientTimeout
	// CheckRole fails if a user with role may not run cmd.
	CheckRole(user string, role auth.Role, cmd *command.Command) error
	// RecordAction adds a command that has run to the cluster's events, if it is an operator's action.
	RecordAction(user string, router net.Addr, cmd *command.Command, args [][]byte)
	// BeginPeerRequest keeps the shard open until EndPeerRequest, for a batch outside a stream. It fails once the node stops.
	BeginPeerRequest() (isAdmitted bool)
	EndPeerRequest()
	// AcquireBatch begins the execution of one request.
	AcquireBatch(config BatchConfig) Batch
	// NewWaiter follows the first run of op, which has blocked. wake asks for Waiter.Retry, and must not block.
	NewWaiter(op *Operation, condition *command.BlockedError, wake func()) Waiter
}

// Waiter is a blocked command in the queues of package blocking, whose Join and Leave it offers.
type Waiter interface {
	Join(blockedMicros uint64)
	// Retry calls execute, unless others precede the waiter. execute must run the command with Operation.Waiter set.
	Retry(hasTimedOut bool, execute func() shard.Result) (result shard.Result, isDone bool)
	Leave(isRefused bool)
}

// BatchConfig describes the request of a Batch.
type BatchConfig struct {
	Origin Origin
	Shard  *shard.Shard
	// Turn is nil outside the scheduler.
	Turn     *scheduler.Turn
	Protocol int
	Arrival  time.Time
	// HasProgress is as in shard.Request.
	HasProgress *atomic.Bool
}

// Origin is what a Batch needs from its request.
type Origin interface {
	// GetInputBytes returns the client memory that the request's payload holds.
	GetInputBytes() int
	// CheckStart precedes each run of an operation, under its locks. Its error becomes that of the operation.
	CheckStart() error
	// CheckReply follows each successful run, under the same locks. Its error rolls the operation back.
	CheckReply(output *resp.Writer) error
	// AwaitLease waits for the lease of scheduler.Memory.
	AwaitLease() (isGranted bool)
	// Kill ends a streamed reply soon.
	Kill()
	GetRemoteAddress() net.Addr
}

// Batch executes the operations of one request in order. Its methods are called in the order of this list, the first five repeatedly.
type Batch interface {
	// GetOutput returns the writer of the replies.
	GetOutput() *resp.Writer
	// Execute runs op without waiting for its commit. The status is shard.NotLeader if an earlier operation has turned out not to
	// be confirmed. The output has a further reply only after a success.
	Execute(op *Operation) shard.Result
	// PrepareCommands precedes the command at index of a pipeline, with which payload starts. It overlaps the cache misses and disk reads of those that follow.
	PrepareCommands(payload []byte, index int, role auth.Role)
	// RecordCommand adds a command to the statistics. err is the error with which it has failed or was refused, or nil.
	RecordCommand(cmd *command.Command, args [][]byte, err error)
	// IsTurnOver reports whether the batch is full, or has run long while other requests wait.
	IsTurnOver() bool
	// EndTurn follows the last Execute.
	EndTurn()
	// Resolve follows the outcome of the last operation. It delivers publications, and records the latency.
	Resolve()
	// Release follows the last use of the output.
	Release()
}

// Operation is a command or a transaction.
type Operation struct {
	Slot    slot.ID
	HasSlot bool
	// Flags are those of all commands that the operation executes.
	Flags command.Flags
	// Command and Args are nil for a transaction.
	Command *command.Command
	Args    [][]byte
	// Run, if set, replaces the run of Command.
	Run func(*command.Context) error
	// OnExecuted, if set, follows a success under the locks of the operation. It must not block.
	OnExecuted func(*command.Context)
	// ReadKeys, if set, receives the keys that the last run has read.
	ReadKeys *KeySet
	// Waiter is set if the operation is the command of that waiter.
	Waiter Waiter
	// IsInternal is set if the operation is no command of a client.
	IsInternal bool
	// Barrier, if set, runs the operation on a follower.
	Barrier *shard.ReadBarrier
	// The remaining fields are as in shard.Request.
	Key       []byte
	Attempt   *shard.Attempt
	SlotRange *slot.Range
	IsDryRun  bool
}

// RunCommand calls Run if it is set, and otherwise runs Command.
func (op *Operation) RunCommand(context *command.Context) error {
	if op.Run != nil {
		return op.Run(context)
	}
	return context.Run(op.Command, op.Args)
}
