package command

import (
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/slotkv/slotkv/internal/base/invariants"
	"github.com/slotkv/slotkv/internal/redis/script"
)

// containsPanics is false in tests, so that a panic fails them.
var containsPanics = !invariants.Enabled

// callHandler turns a panic of the handler into script.ErrInternal, which fails the whole request. A crash
// would make the client resend the request to the next leader.
func (c *Context) callHandler(command *Command) (err error) {
	hasReturned := false
	defer func() {
		if hasReturned || c.Txn != nil && c.Txn.IsUnwinding() {
			return
		}
		if c.hasFatalPanic = c.hasFatalPanic || !containsPanics || !isPanicConfined(); c.hasFatalPanic {
			return
		}
		slog.Error("a command panicked and its request was rolled back",
			"command", command.FullName, "panic", fmt.Sprintf("%.1024s", fmt.Sprint(recover())), "stack", string(debug.Stack()))
		// ReplayExpirations could reach the same defect, so it must find no expired key.
		c.Reset()
		err = script.ErrInternal
	}()
	err = command.Handler(c)
	hasReturned = true
	return err
}

// isPanicConfined reports whether the stack from the running panic to the innermost callHandler has only frames
// whose state belongs to the transaction. Those of the store, the shard and the server may hold shared locks.
func isPanicConfined() bool {
	const maxFrameCount = 1024
	programCounters := make([]uintptr, maxFrameCount)
	frames := runtime.CallersFrames(programCounters[:runtime.Callers(0, programCounters)])
	for {
		frame, hasMore := frames.Next()
		name, isOwn := strings.CutPrefix(frame.Function, "github.com/slotkv/slotkv/internal/")
		switch {
		case name == "redis/command.(*Context).callHandler":
			return true
		case !hasMore, isOwn && !strings.HasPrefix(name, "redis/"):
			return false
		}
	}
}
