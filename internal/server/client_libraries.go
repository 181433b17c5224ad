package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/compat"
)

// Some replies depend on the client's library, because each mishandles others. See docs/design/clients.md.

// goRedisRetryDuration covers the last backoff of a call of go-redis that began while this node was down or paused.
const goRedisRetryDuration = 2 * time.Second

// updateLibrary follows each change of the connection's library name, user or handshake.
func (c *client) updateLibrary() {
	name := cmp.Or(c.profile.LibraryName.Load(), c.server.config.Users.GetLibrary(c.profile.User.Load()))
	c.replies.library = compat.DetectProfile(name, c.handshake)
}

func (c *client) hasBehavior(behavior compat.Behavior) bool { return c.replies.library.Has(behavior) }

// isWriteOnReplica reports whether cmd is a write in a pipeline that ioredis has sent to a follower, because it starts
// with a read. After MOVED it would resend the write to the leader and a later read to a follower at the same time.
func (c *client) isWriteOnReplica(cmd *command.Command, id slot.ID) bool {
	if !c.followerReads.isEnabled || !cmd.Has(command.Write) || !c.hasBehavior(compat.SendsWritesToFollowers) {
		return false
	}
	local := c.server.config.Shard()
	return local != nil && local.OwnsSlot(id)
}

// mayBeLastAttemptAtWatch reports whether the earlier attempts of this command may have failed to connect, or timed out.
// If the last one gets a redirect or READONLY, ClusterClient.Watch returns nil without running its callback.
func (c *client) mayBeLastAttemptAtWatch() bool {
	if !c.hasBehavior(compat.SkipsWatchCallbackAfterRedirect) || c.server.getLeader() != nil {
		return false
	}
	arrival := c.replies.batch.arrival
	return min(arrival.Sub(c.server.startTime), arrival.Sub(c.server.pauses.RecordSample(time.Now()))) < goRedisRetryDuration
}

// redirectDrainAge is the age of a redirect up to which its client may still be reading the map.
const redirectDrainAge = 10 * time.Second

// DrainRedirectedClients waits until node-redis has closed its recently redirected connections, or ctx ends. It precedes Close.
// With useReplicas, node-redis closes its connection to a former leader after the last reply. If the server closes it
// first, the unanswered commands stay pending forever.
func (s *Server) DrainRedirectedClients(ctx context.Context) {
	const pollInterval = 20 * time.Millisecond
	isLeaving := func(c *client) bool {
		return compat.DetectProfile(c.profile.LibraryName.Load(), compat.Handshake{}).Has(compat.HangsAfterSimultaneousClose) &&
			time.Since(time.Unix(c.replies.lastRedirectUnix.Load(), 0)) < redirectDrainAge
	}
	for slices.ContainsFunc(s.listClients(), isLeaving) {
		if clock.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
}

// updateUnloadedScripts follows EXEC.
func (c *client) updateUnloadedScripts() {
	if t := &c.transaction; t.queue != nil && c.hasBehavior(compat.SendsScriptOnce) {
		c.unloadedScripts.RecordTransaction(t.queue, t.hasRun, &c.server.watchBudget)
	}
}
