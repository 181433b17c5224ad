package shardservice

import (
	"errors"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// maxUncountedReplyBytes pass the window. Thousands of such replies are needed to fill a link for a second.
	maxUncountedReplyBytes = 8 << 10
	// minReplyWindowBytes take 84 ms at 200 Mbit/s.
	minReplyWindowBytes = 2 << 20
	// minReplyWindowCount replies of each replyClass fit the window, so long ones refuse no short one. Their chunks alternate.
	minReplyWindowCount = 2
	// A reply whose transfer is shorter than fastReplyDuration enlarges the window, and one above slowReplyDuration reduces it.
	fastReplyDuration = 50 * time.Millisecond
	slowReplyDuration = 200 * time.Millisecond
)

// replyClass says whether a reply alone fills the smallest window.
type replyClass uint8

const (
	shortReply replyClass = iota
	longReply
	replyClassCount
)

func classifyReply(byteCount int) replyClass {
	if byteCount >= minReplyWindowBytes {
		return longReply
	}
	return shortReply
}

var errReplyWindowFull = errors.New("the stream has no room for the reply of the write")

// replyWindow bounds the large replies of writes that a stream has yet to send. A late reply is either lost or makes its client resend
// the write, so a write whose reply would queue for long must not commit. The stream's mutex guards it.
type replyWindow struct {
	usedBytes    int
	holderCounts [replyClassCount]int
	// extraBytes are added to minReplyWindowBytes while the link is faster than the commits.
	extraBytes int
	waiters    []*replyShare
}

// replyShare is a call's part of the replyWindow.
type replyShare struct {
	heldBytes int
	// requestedBytes is the size of the reply in the last run of its command.
	requestedBytes int
	// readyAt is when the write had committed.
	readyAt time.Time
	// onGranted is set while the share waits.
	onGranted func()
}

func (w *replyWindow) hasRoom(share *replyShare) bool {
	return w.holderCounts[classifyReply(share.requestedBytes)] < minReplyWindowCount || w.usedBytes < minReplyWindowBytes+w.extraBytes
}

// setHeldBytes changes share regardless of the limit, and grants the room that remains in the order of the waiters.
func (w *replyWindow) setHeldBytes(share *replyShare, byteCount int) {
	w.replaceBytes(share, byteCount)
	for index := slices.IndexFunc(w.waiters, w.hasRoom); index >= 0; index = slices.IndexFunc(w.waiters, w.hasRoom) {
		first := w.waiters[index]
		w.waiters = slices.Delete(w.waiters, index, index+1)
		w.replaceBytes(first, first.requestedBytes)
		first.onGranted()
	}
	if w.usedBytes == 0 {
		w.extraBytes = 0
	}
}

func (w *replyWindow) replaceBytes(share *replyShare, byteCount int) {
	w.holderCounts[classifyReply(share.heldBytes)] -= min(share.heldBytes, 1)
	w.holderCounts[classifyReply(byteCount)] += min(byteCount, 1)
	w.usedBytes, share.heldBytes = w.usedBytes+byteCount-share.heldBytes, byteCount
}

// recordTransfer precedes the release of a share whose reply has been sent at now.
func (w *replyWindow) recordTransfer(share *replyShare, now time.Time) {
	if duration := now.Sub(share.readyAt); duration < fastReplyDuration && len(w.waiters) > 0 {
		w.extraBytes += share.heldBytes
	} else if duration > slowReplyDuration {
		w.extraBytes = max(w.extraBytes-share.heldBytes, 0)
	}
}

// CheckReply implements Origin. A command that has run for long is exempt, because its work would be lost.
func (c *call) CheckReply(output *resp.Writer) error {
	if output.Len() <= maxUncountedReplyBytes && !output.HasStreams() ||
		c.request.ID.Sequence == 0 || c.request.Timeout == 0 || !c.request.Mode.RunsClientCommands() {
		return nil
	}
	st, share := c.stream, &c.getTransfer().replyShare
	st.mutex.Lock()
	defer st.mutex.Unlock()
	share.requestedBytes = output.Len()
	if output.HasStreams() {
		share.requestedBytes = max(share.requestedBytes, minReplyWindowBytes)
	}
	if share.heldBytes == 0 && !st.replyWindow.hasRoom(share) && time.Since(c.execution.startedAt) < wire.RunningInterval {
		return errReplyWindowFull
	}
	st.replyWindow.setHeldBytes(share, share.requestedBytes)
	return nil
}

// executeWithinReplyWindow runs op again once the window has room. It leaves half of the request's timeout to the commit and the
// transfer. Only the first command of a request waits, because the router sends the rest of a pipeline again.
func (x *execution) executeWithinReplyWindow(op *Operation) shard.Result {
	result := x.batch.Execute(op)
	if !errors.Is(result.Err, errReplyWindowFull) || len(x.attempt.ResultLengths) > 0 {
		return result
	}
	c := x.call
	st, share := c.stream, &c.transfer.replyShare
	x.turn.SuspendOutsideClass()
	st.mutex.Lock()
	share.onGranted, st.replyWindow.waiters = c.signalLocked, append(st.replyWindow.waiters, share)
	st.replyWindow.setHeldBytes(share, 0)
	st.mutex.Unlock()
	isGranted := c.waitUntil(c.request.Timeout/2-time.Since(c.arrival), func() bool {
		st.mutex.Lock()
		defer st.mutex.Unlock()
		return share.heldBytes > 0
	})
	if !isGranted {
		c.cancelReplyShare()
		return result
	}
	x.isStartPending = true
	return x.batch.Execute(op)
}

// cancelReplyShare ends the wait for a share, which may just have been granted.
func (c *call) cancelReplyShare() {
	w, share := &c.stream.replyWindow, &c.transfer.replyShare
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	w.waiters = slices.DeleteFunc(w.waiters, func(waiter *replyShare) bool { return waiter == share })
	w.setHeldBytes(share, 0)
}
