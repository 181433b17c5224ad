package router

import (
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/clientconn"
)

const (
	// DefaultStopGracePeriod ends a stop within 25 s. Kubernetes kills a pod after 30 s by default.
	DefaultStopGracePeriod = 20 * time.Second
	// pipelineGracePeriod bounds the wait of Close for a connection without a watch or transaction to be between requests.
	pipelineGracePeriod = 3 * time.Second
	// replyDrainTimeout bounds the wait of Close for clients that do not read their replies.
	replyDrainTimeout = 3 * time.Second
)

// maintenanceState is the state of CLIENT MAINT_NOTIFICATIONS.
type maintenanceState uint8

const (
	maintenanceOff maintenanceState = iota
	maintenanceOn
	maintenanceAnnounced
)

func init() {
	registerCommands(map[string]commandEntry{"client|maint_notifications": {handler: handleMaintenanceNotifications}})
}

// handleMaintenanceNotifications ignores the options, which only describe the endpoint of MOVING. A router never sends that push;
// journal/planned-router-stops.md says why.
func handleMaintenanceNotifications(c *connection, _ *command.Command, args [][]byte) error {
	switch {
	case command.IsKeyword(args[2], "off"):
		c.maintenance = maintenanceOff
	case !command.IsKeyword(args[2], "on"):
		return command.ErrSyntax
	case c.protocol != resp.Protocol3:
		return command.Error("ERR CLIENT MAINT_NOTIFICATIONS needs RESP3")
	default:
		c.maintenance = maintenanceOn
	}
	return c.queueStatus("OK")
}

// advanceStop follows each command, and precedes the replies of each round. A client that is told of the stop with MIGRATING
// fails its transaction if its watch outlasts the grace period. ioredis would otherwise commit it on a new connection.
func (c *connection) advanceStop() {
	r := c.router
	if !r.isStopping.Load() || c.isAborted {
		return
	}
	if c.watches == nil && c.transaction == nil {
		c.isDraining = c.isDraining || r.isPipelineGraceOver.Load()
	} else if c.watches != nil && c.maintenance == maintenanceOn && c.protocol == resp.Protocol3 {
		const sequenceNumber = 1
		c.maintenance = maintenanceAnnounced
		c.work.scratch.WritePushHeader(3)
		c.work.scratch.WriteBulkString("MIGRATING")
		c.work.scratch.WriteInt(sequenceNumber)
		c.work.scratch.WriteInt(int64(r.config.StopGracePeriod / time.Second))
		c.abortOnError(c.queueScratchReply())
	}
}

// Close stops accepting clients, and closes each connection once it is between requests. After pipelineGracePeriod, it closes each
// other one as soon as it has no watch or transaction, and after Config.StopGracePeriod all. It first answers the parsed commands.
func (r *Router) Close() {
	r.cancel()
	r.isStopping.Store(true)
	signalAfter := func(delay time.Duration, signalSocket func(*clientconn.Conn)) *time.Timer {
		return time.AfterFunc(delay, func() {
			r.isPipelineGraceOver.CompareAndSwap(false, delay >= pipelineGracePeriod)
			for _, c := range r.listConnections() {
				signalSocket(&c.socket)
			}
		})
	}
	gracePeriod := max(r.config.StopGracePeriod, pipelineGracePeriod)
	signalAfter(0, (*clientconn.Conn).Wake)
	defer signalAfter(pipelineGracePeriod, (*clientconn.Conn).Wake).Stop()
	defer signalAfter(gracePeriod, (*clientconn.Conn).KillAfterReplies).Stop()
	defer signalAfter(gracePeriod+r.config.RequestTimeout+replyDrainTimeout, (*clientconn.Conn).Kill).Stop()
	r.running.Wait()
	r.closeShardClient()
}
