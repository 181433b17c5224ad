package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
)

const (
	// A follower catches up at no less than minCatchUpRate, in bytes per second, and catchUpRateFactor times the rate of the writes.
	minCatchUpRate, catchUpRateFactor = 8 << 20, 2
	catchUpBlockBytes                 = 128 << 10
	// catchUpTimeout is the time without such an append after which the next starts another catch-up.
	catchUpTimeout = 5 * time.Second
)

// isCatchUp reports whether message is bulk work: no commit waits for its entries, and they come from the disk or follow such entries.
func (c *connection) isCatchUp(message *raftpb.Message) bool {
	r, entries := c.replica, message.GetEntries()
	return r.config.Regulator != nil && len(entries) > 0 && message.GetCommit() >= message.GetIndex()+uint64(len(entries)) &&
		(raftlog.NeedsLoad(entries) || time.Since(c.catchUpAt) <= catchUpTimeout) &&
		queryNode(r, func() bool { return r.node.HasQuorumWithout(message.GetTo()) })
}

// sendCatchUp sends message with its loaded entries, a block at a time. It returns what remains of following.
func (c *connection) sendCatchUp(message *raftpb.Message, entries []*raftpb.Entry, following []*raftpb.Message) (_ []*raftpb.Message, err error) {
	r := c.replica
	if time.Since(c.catchUpAt) > catchUpTimeout {
		startedAt, commitIndex := time.Now(), message.GetCommit()
		c.catchUpFlow = r.config.Regulator.NewFlow(transfer.FlowOptions{GetMinRate: func(int64) float64 {
			return max(catchUpRateFactor*float64(r.log.CountBytesAfter(commitIndex))/max(time.Since(startedAt), time.Second).Seconds(), minCatchUpRate)
		}})
	}
	if following, err = c.sendControlMessages(following); err != nil {
		return nil, err
	}
	c.encoder.appendMessage(message, entries)
	defer c.encoder.reset()
	for block := range slices.Chunk(slices.Concat(c.encoder.finishVector()...), catchUpBlockBytes) {
		if err := c.catchUpFlow.WaitToSend(r.lifetime, len(block), c.peerAddress); err != nil {
			return nil, err
		}
		c.stream.Send([][]byte{block})
		if err := c.stream.Flush(); err != nil {
			return nil, err
		}
	}
	c.catchUpAt = time.Now()
	return following, nil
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
