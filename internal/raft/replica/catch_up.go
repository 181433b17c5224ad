package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
)

// A follower catches up at no less than minCatchUpRate, in bytes per second, and catchUpRateFactor times the rate of the writes.
const minCatchUpRate, catchUpRateFactor = 8 << 20, 2

// isCatchUp reports whether message is bulk work: its entries come from the disk, and no commit waits for them.
func (c *connection) isCatchUp(message *raftpb.Message) bool {
	r, entries := c.replica, message.GetEntries()
	return r.config.Regulator != nil && raftlog.NeedsLoad(entries) && message.GetCommit() >= message.GetIndex()+uint64(len(entries)) &&
		queryNode(r, func() bool { return r.node.HasQuorumWithout(message.GetTo()) })
}

// waitToCatchUp precedes the sending of a message for which isCatchUp holds.
func (c *connection) waitToCatchUp(message *raftpb.Message) error {
	r := c.replica
	if c.catchUpFlow == nil {
		startedAt, commitIndex := time.Now(), message.GetCommit()
		c.catchUpFlow = r.config.Regulator.NewFlow(transfer.FlowOptions{GetMinRate: func(int64) float64 {
			return max(catchUpRateFactor*float64(r.log.CountBytesAfter(commitIndex))/max(time.Since(startedAt), time.Second).Seconds(), minCatchUpRate)
		}})
	}
	return c.catchUpFlow.WaitToSend(r.lifetime, core.CountDataBytes(message.GetEntries()), c.peerAddress)
}

// sendControlMessages lets heartbeats and pings pass the paced appends, and returns what remains of messages. Raft tolerates any order.
func (c *connection) sendControlMessages(messages []*raftpb.Message) ([]*raftpb.Message, error) {
	sendUnlessAppend := func(message *raftpb.Message) (isSent bool) {
		if isSent = message.GetType() != raftpb.MsgApp; isSent {
			c.encoder.appendMessage(message, nil)
		}
		return isSent
	}
	messages = slices.DeleteFunc(messages, sendUnlessAppend)
	c.mutex.Lock()
	c.queue = slices.DeleteFunc(c.queue, sendUnlessAppend)
	c.mutex.Unlock()
	c.stream.Send(c.encoder.finishVector())
	return messages, c.finishSend()
}
