package shardservice

import (
	"errors"
	"slices"
	"sync"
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
	// maxBacklogDuration is the time in which a stream should send all the replies of its window.
	maxBacklogDuration   = 600 * time.Millisecond
	backlogLimitLifetime = 10 * time.Second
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

// replyWindow bounds the large replies of writes that are yet to be sent. A late reply is either lost or makes its client resend
// the write, so a write whose reply would queue for long must not commit.
type replyWindow struct {
	usedBytes    int
	holderCounts [replyClassCount]int
	// extraBytes are added to minReplyWindowBytes while the link is faster than the commits.
	extraBytes int
}

func (w *replyWindow) hasRoom(byteCount int) bool {
	return w.holderCounts[classifyReply(byteCount)] < minReplyWindowCount || w.usedBytes < minReplyWindowBytes+w.extraBytes
}

func (w *replyWindow) replaceBytes(previousBytes, byteCount int) {
	w.holderCounts[classifyReply(previousBytes)] -= min(previousBytes, 1)
	w.holderCounts[classifyReply(byteCount)] += min(byteCount, 1)
	w.usedBytes += byteCount - previousBytes
}

// streamReplyWindow is the replyWindow of one stream.
type streamReplyWindow struct {
	replyWindow
	// isFast is set by a transfer within fastReplyDuration, and cleared by one above slowReplyDuration.
	isFast [replyClassCount]bool
	// maxBacklogBytes is what a slow link sends in maxBacklogDuration, or 0. A reply of measuredBytes has shown that at measuredAt.
	maxBacklogBytes, measuredBytes int
	measuredAt                     time.Time
	// minLimitedBytes exempts shorter replies from maxBacklogBytes, once one of them has been fast after backlogLimitLifetime.
	minLimitedBytes int
}

// isWithinBacklogLimit holds for the first reply of each class, however slow the link is.
func (w *streamReplyWindow) isWithinBacklogLimit(byteCount int) bool {
	return w.maxBacklogBytes == 0 || byteCount < w.minLimitedBytes ||
		w.holderCounts[classifyReply(byteCount)] == 0 || w.usedBytes+byteCount <= w.maxBacklogBytes
}

// recordTransfer takes a slow reply to have shared the link with all others of the window. A much shorter one passes those, so its
// speed says nothing about the link.
func (w *streamReplyWindow) recordTransfer(share *replyShare, now time.Time) {
	switch duration := now.Sub(share.readyAt); {
	case duration > slowReplyDuration:
		w.maxBacklogBytes = max(int(float64(w.usedBytes)*float64(maxBacklogDuration)/float64(duration)), 1)
		w.measuredBytes, w.measuredAt, w.minLimitedBytes = share.heldBytes, now, 0
	case 2*share.heldBytes >= w.measuredBytes:
		w.maxBacklogBytes = 0
	case now.Sub(w.measuredAt) >= backlogLimitLifetime:
		w.minLimitedBytes = w.measuredBytes / 2
	}
}

// replyShare is a call's part of the windows.
type replyShare struct {
	stream *streamReplyWindow
	// heldBytes count in the window of the stream, and nodeBytes in that of the node.
	heldBytes, nodeBytes int
	// requestedBytes is the size of the reply in the last run of its command.
	requestedBytes int
	// readyAt is when the write had committed.
	readyAt time.Time
	// onGranted is set while the share waits, and must take no lock.
	onGranted func()
}

func (s *replyShare) needsNodeWindow() bool { return !s.stream.isFast[classifyReply(s.requestedBytes)] }

// replyLimiter admits replies to the window of their stream. Streams whose replies are not known to be fast may share the node's
// link, so they also share a window. The others are exempt from it, so that a slow or paused router does not delay them.
type replyLimiter struct {
	// mutex guards all windows and shares of the node. It may be locked under the mutex of a stream.
	mutex   sync.Mutex
	node    replyWindow
	waiters []*replyShare
}

// hasRoom requires the mutex, like the next two methods.
func (l *replyLimiter) hasRoom(share *replyShare) bool {
	return share.stream.hasRoom(share.requestedBytes) && share.stream.isWithinBacklogLimit(share.requestedBytes) &&
		(!share.needsNodeWindow() || l.node.hasRoom(share.requestedBytes))
}

func (l *replyLimiter) replaceBytes(share *replyShare, byteCount int) {
	nodeBytes := 0
	if share.needsNodeWindow() {
		nodeBytes = byteCount
	}
	share.stream.replaceBytes(share.heldBytes, byteCount)
	l.node.replaceBytes(share.nodeBytes, nodeBytes)
	share.heldBytes, share.nodeBytes = byteCount, nodeBytes
}

// setHeldBytes changes share regardless of the limits, and grants the room that remains in the order of the waiters.
func (l *replyLimiter) setHeldBytes(share *replyShare, byteCount int) {
	l.replaceBytes(share, byteCount)
	l.waiters = slices.DeleteFunc(l.waiters, func(waiter *replyShare) bool {
		if !l.hasRoom(waiter) {
			return false
		}
		l.replaceBytes(waiter, waiter.requestedBytes)
		waiter.onGranted()
		return true
	})
	if share.stream.usedBytes == 0 {
		share.stream.extraBytes = 0
	}
}

// tryAcquire makes share hold byteCount if it holds any already, if there is room, or if isExempt is set.
func (l *replyLimiter) tryAcquire(share *replyShare, byteCount int, isExempt bool) (isAcquired bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	share.requestedBytes = byteCount
	if share.heldBytes == 0 && !l.hasRoom(share) && !isExempt {
		return false
	}
	l.setHeldBytes(share, byteCount)
	return true
}

// addWaiter calls onGranted once share holds the bytes that tryAcquire has refused.
func (l *replyLimiter) addWaiter(share *replyShare, onGranted func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	share.onGranted, l.waiters = onGranted, append(l.waiters, share)
	l.setHeldBytes(share, 0)
}

func (l *replyLimiter) isHeld(share *replyShare) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return share.heldBytes > 0
}

// setCredit releases share while its reply has no credit, because that waits for its client, and not for the link.
func (l *replyLimiter) setCredit(share *replyShare, hasCredit bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if hasCredit && share.requestedBytes > 0 {
		l.setHeldBytes(share, share.requestedBytes)
	} else if share.heldBytes > 0 {
		l.setHeldBytes(share, 0)
	}
}

// cancelShare releases share, or ends its wait.
func (l *replyLimiter) cancelShare(share *replyShare) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waiters = slices.DeleteFunc(l.waiters, func(waiter *replyShare) bool { return waiter == share })
	l.setHeldBytes(share, 0)
}

// completeShare releases a share whose reply has been sent at now.
func (l *replyLimiter) completeShare(share *replyShare, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if share.requestedBytes == 0 {
		return
	}
	w, class := share.stream, classifyReply(share.requestedBytes)
	duration := now.Sub(share.readyAt)
	if share.heldBytes > 0 {
		w.recordTransfer(share, now)
	}
	if duration < fastReplyDuration && share.heldBytes > 0 {
		if w.isFast[class] = true; slices.ContainsFunc(l.waiters, func(waiter *replyShare) bool { return waiter.stream == w }) {
			w.extraBytes += share.heldBytes
		}
	} else if duration > slowReplyDuration {
		w.isFast[class], w.extraBytes = false, max(w.extraBytes-share.heldBytes, 0)
	}
	l.setHeldBytes(share, 0)
}

// CheckReply implements Origin. A command that has run for long is exempt, because its work would be lost.
func (c *call) CheckReply(output *resp.Writer) error {
	if output.Len() <= maxUncountedReplyBytes && !output.HasStreams() ||
		c.request.ID.Sequence == 0 || c.request.Timeout == 0 || !c.request.Mode.RunsClientCommands() {
		return nil
	}
	byteCount := output.Len()
	if output.HasStreams() {
		byteCount = max(byteCount, minReplyWindowBytes)
	}
	isExempt := time.Since(c.execution.startedAt) >= wire.RunningInterval
	if !c.stream.service.replyLimiter.tryAcquire(&c.getTransfer().replyShare, byteCount, isExempt) {
		return errReplyWindowFull
	}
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
	limiter, share := &c.stream.service.replyLimiter, &c.transfer.replyShare
	x.turn.SuspendOutsideClass()
	limiter.addWaiter(share, c.transfer.signal)
	if !c.waitUntil(c.request.Timeout/2-time.Since(c.arrival), func() bool { return limiter.isHeld(share) }) {
		limiter.cancelShare(share)
		return result
	}
	x.isStartPending = true
	return x.batch.Execute(op)
}
