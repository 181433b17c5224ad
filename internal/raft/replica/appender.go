package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/core"
)

func (r *Replica) runAppender() {
	for r.awaitSignal(r.appendSignal) {
		r.drainAppendQueue()
	}
}

// isWorthAppendingInline reports whether the goroutine that read message should write it too, which
// saves a thread wakeup per commit. It then reads nothing meanwhile, so the leader must not be
// pipelining: it has committed everything before this append.
func isWorthAppendingInline(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && message.GetCommit() == message.GetIndex() && core.CountDataBytes(message.GetEntries()) <= maxInlineBytes
}

// drainAppendQueue writes batches until none is left, unless another goroutine does.
func (r *Replica) drainAppendQueue() {
	r.mutex.Lock()
	for batch, hasBatch := r.node.BeginAppend(); hasBatch; batch, hasBatch = r.node.BeginAppend() {
		r.finishStep()
		startedAt := time.Now()
		if err := r.log.Append(batch.State, batch.Entries); err != nil {
			r.stopFatally(err)
		}
		duration := time.Since(startedAt)
		r.mutex.Lock()
		r.syncCount, r.syncTime = r.syncCount+1, r.syncTime+duration
		r.node.FinishAppend()
		r.appendFinished.Broadcast()
	}
	r.finishOutput(r.flushStep())
}
