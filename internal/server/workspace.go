package server

import (
	"sync"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard"
)

// workspace is the memory that commands need only while they execute. It returns to its pool before
// the commit, so the next connection on the same processor finds it in the CPU's cache.
type workspace struct {
	lookaheadArgs [maxLookaheadArguments][]byte
	connection    *connection
	args          [][]byte
	keys          [][]byte
	context       command.Context
	request       shard.Request
	// operation is what request.Run executes.
	operation operation
}

var workspacePool = sync.Pool{New: func() any {
	w := new(workspace)
	w.request.Run = func(context *command.Context) error { return w.connection.runOperation(context) }
	return w
}}

// acquireWorkspace requires that c has a batch.
func acquireWorkspace(c *connection) *workspace {
	w := workspacePool.Get().(*workspace)
	w.connection, w.context.Reply = c, &c.batch.output
	return w
}

func releaseWorkspace(w *workspace) {
	w.connection, w.context.Reply, w.operation, w.request.Key = nil, nil, operation{}, nil
	workspacePool.Put(w)
}
