package shardservice

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongRepliesOfWritesRefuseNoShortOne(t *testing.T) {
	var window replyWindow
	var grantedShares []*replyShare
	requestShare := func(byteCount int) *replyShare {
		share := &replyShare{requestedBytes: byteCount}
		share.onGranted = func() { grantedShares = append(grantedShares, share) }
		window.waiters = append(window.waiters, share)
		window.setHeldBytes(share, 0)
		return share
	}
	long := []*replyShare{requestShare(minReplyWindowBytes), requestShare(minReplyWindowBytes), requestShare(minReplyWindowBytes)}
	short := []*replyShare{requestShare(10_000), requestShare(10_000), requestShare(10_000)}
	require.Equal(t, []*replyShare{long[0], long[1], short[0], short[1]}, grantedShares)
	window.setHeldBytes(short[0], 0)
	require.Equal(t, []*replyShare{long[2]}, window.waiters)
	window.setHeldBytes(long[0], 0)
	require.Empty(t, window.waiters)
}
