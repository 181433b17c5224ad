package shardclient

import (
	"bytes"
	"time"

	"github.com/slotkv/slotkv/internal/shardclient/retry"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// sharedReads lets identical reads use one request that is still in the output of a stream. That request runs after
// each of them has arrived, so they stay linearizable.
type sharedReads struct {
	// latestCallIDs is indexed by the low bits of the slot.
	latestCallIDs [32]uint64
	// sentCallID is the last one that has left the output.
	sentCallID uint64
	// sharers maps the call ID of a request to those of the exchanges that have sent none.
	sharers map[uint64][]uint64
}

// shareRead follows the opening of the attempt of call, and reports whether that needs no frame.
func (st *stream) shareRead(call *Call) (isShared bool) {
	r, reads := &call.Request, &st.sharedReads
	if call.needsLeader || call.needsOwnRequest || r.Mode != wire.ModePipeline || len(r.Watches) > 0 || len(r.Payload) > wire.MaxChunkBytes ||
		!r.IsDeterministic {
		return false
	}
	latestCallID := &reads.latestCallIDs[int(r.Slot)%len(reads.latestCallIDs)]
	if *latestCallID <= reads.sentCallID || !st.exchanges[*latestCallID].hasRequest(r) {
		*latestCallID = call.attempt.callID
		return false
	}
	if reads.sharers == nil {
		reads.sharers = map[uint64][]uint64{}
	}
	reads.sharers[*latestCallID] = append(reads.sharers[*latestCallID], call.attempt.callID)
	return true
}

// hasRequest accepts nil.
func (x *exchange) hasRequest(r *Request) bool {
	if x == nil || x.call == nil {
		return false
	}
	own := &x.call.Request
	return own.Slot == r.Slot && own.Protocol == r.Protocol && own.Principal == r.Principal && bytes.Equal(own.Payload, r.Payload)
}

// answerSharers passes on a success of one frame. After any other reply, each sharer sends its own request.
func (st *stream) answerSharers(reply *wire.Reply, now time.Time) {
	if len(st.sharedReads.sharers) == 0 {
		return
	}
	callIDs := st.sharedReads.sharers[reply.CallID]
	delete(st.sharedReads.sharers, reply.CallID)
	for _, callID := range callIDs {
		switch x := st.exchanges[callID]; {
		case x == nil:
		case reply.Status == wire.StatusOK && !reply.HasMore:
			st.shard.handleReply(x, reply, now)
		default:
			call := x.call
			x.closeExchange()
			call.needsOwnRequest = true
			st.shard.handleEvent(call, retry.ReplyLost, now)
		}
	}
}
