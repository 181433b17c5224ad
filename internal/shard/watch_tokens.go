package shard

import (
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard/watchtoken"
)

// IssueWatchToken returns a token for keys of the request's slot. It must be called from Request.OnExecuted on the leader, with the tags of
// keys locked.
func IssueWatchToken(c *command.Context, keys [][]byte) watchtoken.Token {
	x := c.Host.(*execution)
	token := x.leader.watchTokens.WatchKeys(x.request.Slot, keys)
	if x.IsAborted() {
		// The loss of the slot may already have invalidated the earlier tokens.
		return watchtoken.Token{}
	}
	return token
}

// IsUnchangedSince reports whether token was issued for key in this leader term, and neither the key nor the ownership of its slot has
// changed since. It must be called from Request.Run on the leader, with the tag of key locked.
func IsUnchangedSince(c *command.Context, key []byte, token watchtoken.Token) bool {
	x := c.Host.(*execution)
	return x.leader.watchTokens.IsUnchanged(x.request.Slot, key, token)
}

// notifyWatches follows the submission of the effects of c, under its locks.
func (x *execution) notifyWatches(c *command.Context) {
	x.locks.state.watches.Load().notifyModified(c, x.request.ExemptWatcher)
	if c.IsSlotFlushed {
		x.leader.watchTokens.InvalidateSlot(x.request.Slot)
	}
	x.leader.watchTokens.InvalidateKeys(x.request.Slot, c.ModifiedKeys)
}
