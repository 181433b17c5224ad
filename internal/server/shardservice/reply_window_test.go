package shardservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongRepliesOfWritesRefuseNoShortOne(t *testing.T) {
	var limiter replyLimiter
	var window streamReplyWindow
	var grantedShares []*replyShare
	requestShare := func(byteCount int) *replyShare {
		share := &replyShare{stream: &window, requestedBytes: byteCount}
		limiter.addWaiter(share, func() { grantedShares = append(grantedShares, share) })
		return share
	}
	long := []*replyShare{requestShare(minReplyWindowBytes), requestShare(minReplyWindowBytes), requestShare(minReplyWindowBytes)}
	short := []*replyShare{requestShare(10_000), requestShare(10_000), requestShare(10_000)}
	require.Equal(t, []*replyShare{long[0], long[1], short[0], short[1]}, grantedShares)
	limiter.cancelShare(short[0])
	require.Equal(t, []*replyShare{long[2]}, limiter.waiters)
	limiter.cancelShare(long[0])
	require.Empty(t, limiter.waiters)
}

func TestStreamsShareAWindowUnlessTheirRepliesAreFast(t *testing.T) {
	var limiter replyLimiter
	var slow, other streamReplyWindow
	acquireShare := func(stream *streamReplyWindow) (*replyShare, bool) {
		share := &replyShare{stream: stream}
		return share, limiter.tryAcquire(share, minReplyWindowBytes, false)
	}
	share, _ := acquireShare(&other)
	limiter.completeShare(share, share.readyAt.Add(time.Millisecond))
	for range minReplyWindowCount {
		_, isAcquired := acquireShare(&slow)
		require.True(t, isAcquired)
	}
	share, isAcquired := acquireShare(&other)
	require.True(t, isAcquired)
	limiter.completeShare(share, share.readyAt.Add(time.Second))
	_, isAcquired = acquireShare(&other)
	require.False(t, isAcquired)
}

func TestSlowLinkReducesTheReplyWindow(t *testing.T) {
	const replyBytes = 1_000_000
	var limiter replyLimiter
	var window streamReplyWindow
	acquireShares := func() (shares []*replyShare) {
		for range 10 {
			if share := (&replyShare{stream: &window}); limiter.tryAcquire(share, replyBytes, false) {
				shares = append(shares, share)
			}
		}
		return shares
	}
	for _, step := range []struct {
		expectedCount int
		duration      time.Duration
	}{{3, 1200 * time.Millisecond}, {1, 400 * time.Millisecond}, {1, 250 * time.Millisecond}, {2, 100 * time.Millisecond}, {3, 0}} {
		shares := acquireShares()
		require.Len(t, shares, step.expectedCount)
		for _, share := range shares {
			limiter.completeShare(share, share.readyAt.Add(step.duration))
		}
		short := &replyShare{stream: &window}
		require.True(t, limiter.tryAcquire(short, 10_000, false))
		limiter.completeShare(short, short.readyAt.Add(time.Millisecond))
	}
}

func TestShortReplyEndsTheLimitOfASlowLinkOnlyForShortReplies(t *testing.T) {
	const longBytes, shortBytes = 1_000_000, 10_000
	var limiter replyLimiter
	var window streamReplyWindow
	now := time.Unix(0, 0)
	sendReply := func(byteCount int, duration time.Duration) {
		share := &replyShare{stream: &window, readyAt: now}
		require.True(t, limiter.tryAcquire(share, byteCount, false))
		now = now.Add(duration)
		limiter.completeShare(share, now)
	}
	admitsSecondReply := func(byteCount int) bool {
		first, second := &replyShare{stream: &window}, &replyShare{stream: &window}
		defer limiter.cancelShare(first)
		defer limiter.cancelShare(second)
		require.True(t, limiter.tryAcquire(first, longBytes, false))
		return limiter.tryAcquire(second, byteCount, false)
	}

	sendReply(longBytes, time.Second)
	require.False(t, admitsSecondReply(shortBytes))
	now = now.Add(backlogLimitLifetime)
	sendReply(shortBytes, time.Millisecond)
	require.True(t, admitsSecondReply(shortBytes))
	require.False(t, admitsSecondReply(longBytes))

	sendReply(longBytes, time.Second)
	require.False(t, admitsSecondReply(shortBytes))
	sendReply(longBytes, time.Millisecond)
	require.True(t, admitsSecondReply(longBytes))
}
