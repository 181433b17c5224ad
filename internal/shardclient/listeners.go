package shardclient

import (
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/shardclient/retry"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// startListening follows wire.StatusListening. A listener then has no deadline, and is never sent again: its caller must learn of a gap.
func (st *stream) startListening(x *exchange) error {
	call := x.call
	if call.Request.Mode == wire.ModeWait {
		if onQueued := call.Request.Wait.OnQueued; onQueued != nil {
			onQueued()
		}
		if call.retry.Phase == retry.Sent && !call.retry.IsStopping && st.shard.client.waitOrder.recordNode(call, st.replica.Address) {
			st.shard.dispatchQueuedCalls(time.Now())
		}
		return nil
	}
	if !call.Request.Mode.Listens() || call.isListening {
		return fmt.Errorf("call %d of mode %d cannot start to listen", x.callID, call.Request.Mode)
	}
	call.isListening, call.deadline, x.isWait = true, time.Time{}, true
	st.busyCount--
	st.shard.sentWaits.pushCall(call)
	return nil
}
