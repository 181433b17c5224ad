package server

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
)

// Some replies depend on the client's library, because each mishandles others. See docs/design/clients.md.

// goRedisRetryDuration covers the last backoff of a call of go-redis that began while this node was down or paused.
const goRedisRetryDuration = 2 * time.Second

// isLibrary compares LIB-NAME without the suffix in parentheses that frameworks add.
func (p *clientProfile) isLibrary(name string) bool {
	actual, _, _ := strings.Cut(p.libraryName.get(), "(")
	return actual == name
}

func (c *client) isLibrary(name string) bool { return c.profile.isLibrary(name) }

func (c *client) isRedisPy() bool { return strings.HasPrefix(c.profile.libraryName.get(), "redis-py") }

func (c *client) isValkeyGo() bool { return c.isLibrary("valkey") || c.isLibrary("rueidis") }

// mayBePHPRedis relies on phpredis sending neither HELLO nor its name, and no pipeline to a cluster.
func (c *client) mayBePHPRedis() bool {
	return !c.hasSentHello && !c.hasPipelined && c.profile.libraryName.get() == ""
}

// acceptsAsk reports whether a redirect under WATCH is ASK. That excludes an unnamed ioredis, which starts with INFO:
// it does not handle the rejection of its ASKING, so the failure of the named node would end its process.
func (c *client) acceptsAsk() bool { return c.mayBePHPRedis() && !c.hasSentInfo }

// isWriteOnReplica reports whether cmd is a write in a pipeline that ioredis has sent to a follower, because it starts
// with a read. After MOVED it would resend the write to the leader and a later read to a follower at the same time.
func (c *client) isWriteOnReplica(cmd *command.Command, id slot.ID) bool {
	if !c.followerReads.isEnabled || !cmd.Has(command.Write) || !c.isLibrary("ioredis") {
		return false
	}
	local := c.server.config.Shard()
	return local != nil && local.OwnsSlot(id)
}

// mayBeLastAttemptOfGoRedis reports whether the earlier attempts of this command may have failed to connect, or timed out.
// If the last one gets a redirect or READONLY, ClusterClient.Watch returns nil without running its callback.
func (c *client) mayBeLastAttemptOfGoRedis() bool {
	if !c.isLibrary("go-redis") || c.server.getLeader() != nil {
		return false
	}
	arrival := c.replies.batch.arrival
	return min(arrival.Sub(c.server.startTime), arrival.Sub(c.server.pauses.recordSample(time.Now()))) < goRedisRetryDuration
}

// redirectDrainAge is the age of a redirect up to which its client may still be reading the map.
const redirectDrainAge = 10 * time.Second

// DrainRedirectedClients waits until node-redis has closed its recently redirected connections, or ctx ends. It precedes Close.
// With useReplicas, node-redis closes its connection to a former leader after the last reply. If the server closes it
// first, the unanswered commands stay pending forever.
func (s *Server) DrainRedirectedClients(ctx context.Context) {
	const pollInterval = 20 * time.Millisecond
	isLeaving := func(c *client) bool {
		return c.isLibrary("node-redis") && time.Since(time.Unix(c.profile.lastRedirectUnix.Load(), 0)) < redirectDrainAge
	}
	for slices.ContainsFunc(s.listClients(), isLeaving) {
		if clock.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
}
