package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/raft/core"
)

// A leader compares its clock with its followers' in fields that Raft and release 0.6.0 ignore. An append or a heartbeat has the leader's
// uptime in reject hint. A response has the follower's confirmed time in log term, and repeats the last uptime that the follower
// has read: in commit if it accepts an append, and in index if it answers a heartbeat. Other requests, such as pings and pre-votes, have the
// sender's confirmed time in reject hint. Each field is 0 if the sender has no value.

func (r *Replica) notifyClock(notify func(*hlc.PhysicalClock)) {
	if r.config.Clock != nil {
		notify(r.config.Clock)
	}
}

func isTimedRequest(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat
}

// locateRepeatedUptime returns nil unless message is a response that carries times.
func locateRepeatedUptime(message *raftpb.Message) **uint64 {
	switch {
	case message.GetType() == raftpb.MsgHeartbeatResp:
		return &message.Index
	case message.GetType() == raftpb.MsgAppResp && !message.GetReject():
		return &message.Commit
	}
	return nil
}

func (c *connection) attachTime(message *raftpb.Message) {
	clock := c.replica.config.Clock
	if clock == nil {
		return
	}
	if isTimedRequest(message) {
		message.RejectHint = new(uint64(clock.ReadUptime()))
	} else if repeated := locateRepeatedUptime(message); repeated != nil {
		// The load precedes the reading of the clock, which therefore follows that request.
		fields := &[2]uint64{c.requestUptime.Load(), 0}
		fields[1] = uint64(clock.ReadConfirmedTime())
		*repeated, message.LogTerm = &fields[0], &fields[1]
	} else if core.IsRequest(message.GetType()) {
		message.RejectHint = new(uint64(clock.ReadConfirmedTime()))
	}
}

// observeTime takes a decoded message, all of whose fields are set. It precedes the step, so a check starts before the answer confirms a batch.
func (c *connection) observeTime(message *raftpb.Message, peerAddress string) {
	clock := c.replica.config.Clock
	if clock == nil {
		return
	}
	if isTimedRequest(message) {
		c.requestUptime.Store(message.GetRejectHint())
	} else if repeated := locateRepeatedUptime(message); repeated != nil && **repeated != 0 && message.GetLogTerm() != 0 {
		clock.RecordAnswer(peerAddress, hlc.Answer{SentAt: time.Duration(**repeated), ReceivedAt: clock.ReadUptime(), Time: hlc.Timestamp(message.GetLogTerm())})
	} else if core.IsRequest(message.GetType()) {
		clock.RecordSendTime(peerAddress, hlc.Timestamp(message.GetRejectHint()))
	}
}
