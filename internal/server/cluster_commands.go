package server

import (
	"fmt"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/admin"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	errSpareNode = command.Error("ERR this node is a spare and belongs to no shard")
	// errNoSlotMap makes a client ask another node. It would accept an empty map, and drop its connections.
	errNoSlotMap = command.Error("UNAVAILABLE this node has no slot map yet")

	// maxListedKeyCount bounds the transaction of GETKEYSINSLOT.
	maxListedKeyCount = 100_000
)

func init() {
	const operator = command.Admin | stateful
	command.RegisterGroup("cluster",
		newCommand("readonly", 1, command.Fast, newReadModeHandler(true), "A follower then answers reads, and none is stale."),
		newCommand("readwrite", 1, command.Fast, newReadModeHandler(false), ""),
		newCommand("asking", 1, command.Fast, replyOK, "Has no effect, because no reply is ASK."),
		newContainer("cluster",
			markLinear("the size of the map", newCommand("slots", 2, stateful, newMapHandler((*topology.View).GetEncodedSlots), "")),
			markLinear("the size of the map", newCommand("shards", 2, stateful, newMapHandler((*topology.View).GetEncodedShards), "")),
			markLinear("the size of the map", newCommand("nodes", 2, stateful, handleClusterNodes, "")),
			newCommand("info", 2, 0, newQuery(func(c *client) any { return verbatim(c.server.config.View.GetClusterInfo()) }), ""),
			newCommand("myid", 2, 0, newQuery(func(c *client) any { return c.server.config.View.GetSelf().ID }), ""),
			newCommand("myshardid", 2, 0, requireShard(handleClusterMyShardID), ""),
			allowInScripts(newCommand("keyslot", 3, 0, nil, ""), writeKeySlot),
			allowForRouters(newCommand("countkeysinslot", 3, stateful, handleCountKeysInSlot, ""), runCountKeysInSlot),
			markLinear("the keys returned",
				allowForRouters(newCommand("getkeysinslot", 4, stateful, handleGetKeysInSlot, "Returns at most 100,000 keys."), runGetKeysInSlot)),
			markLinear("the slots", newCommand("slot-stats", -4, stateful, handleSlotStats,
				"Metrics: key-count, cpu-usec, operations and write-bytes, counted on this node since it started.")),
			markLinear("the slots", newCommand("migrateslots", -7, operator, requireShard(handleMigrateSlots), "")),
			markLinear("the migrations", newCommand("getslotmigrations", 2, stateful, requireShard(handleGetSlotMigrations), "Adds fields for bytes, lag, rates and pause.")),
			markLinear("the migrations", newCommand("cancelslotmigrations", 2, operator, requireShard(handleCancelSlotMigrations),
				"Replies OK only when every export has been rolled back.")),
		),
	)
}

func newMapHandler(getEncoded func(view *topology.View, protocol int) []byte) handler {
	return func(c *client, _ [][]byte) error {
		if !c.replies.waitForView(c.server.config.View.HasSlots) {
			return errNoSlotMap
		}
		c.replies.writeSharedReply(sharedReply{getBody: func() []byte { return getEncoded(c.server.config.View, c.replies.protocol) }})
		return nil
	}
}

func handleClusterNodes(c *client, _ [][]byte) error {
	if !c.replies.waitForView(c.server.config.View.HasSlots) {
		return errNoSlotMap
	}
	text := c.server.config.View.GetEncodedNodes()
	c.batch.output.WriteVerbatimHeader(len(text))
	c.replies.writeSharedReply(sharedReply{getBody: func() []byte { return text }, trailer: []byte("\r\n")})
	return nil
}

// requireShard returns a handler that refuses a spare node.
func requireShard(handle func(c *client, args [][]byte, id api.ShardID) error) handler {
	return func(c *client, args [][]byte) error {
		if id := c.server.config.View.GetSelf().Shard; id != nil {
			return handle(c, args, *id)
		}
		return errSpareNode
	}
}

func handleClusterMyShardID(c *client, _ [][]byte, id api.ShardID) error {
	return c.reply(fmt.Sprintf("%040x", id))
}

func writeKeySlot(c *command.Context) error {
	c.Reply.WriteInt(int64(slot.HashKey(c.Args[2])))
	return nil
}

// allowForRouters lets a routed request run row with handle.
func allowForRouters(row *command.Command, handle func(*command.Context) error) *command.Command {
	row.Handler = handle
	return row
}

func handleCountKeysInSlot(c *client, args [][]byte) error {
	return inspectSlot(c, args[2], ":0\r\n", func(c *client) error { return runCountKeysInSlot(&c.batch.context) })
}

func runCountKeysInSlot(c *command.Context) error {
	session.WriteValue(c.Reply, c.CountKeys())
	return nil
}

func parseKeyLimit(argument []byte) (int, error) {
	limit, err := command.ParseIntAtLeast(argument, 0, command.Error("ERR Invalid slot or number of keys"))
	return int(min(limit, maxListedKeyCount)), err
}

func handleGetKeysInSlot(c *client, args [][]byte) error {
	limit, err := parseKeyLimit(args[3])
	if err != nil {
		return err
	}
	return inspectSlot(c, args[2], "*0\r\n", func(c *client) error { return c.reply(command.ListKeys(&c.batch.context, limit)) })
}

func runGetKeysInSlot(c *command.Context) error {
	limit, err := parseKeyLimit(c.Args[3])
	if err == nil {
		session.WriteValue(c.Reply, command.ListKeys(c, limit))
	}
	return err
}

// inspectSlot sends emptyReply for a slot of another shard, as Valkey does.
func inspectSlot(c *client, slotArgument []byte, emptyReply string, run func(*client) error) error {
	id, err := admin.ParseSlot(slotArgument)
	if err != nil {
		return err
	}
	target := route{slot: id, hasSlot: true}
	reply, result := c.submit(&operation{route: target, run: run})
	view, local := c.server.config.View, c.server.config.Shard()
	isListedAsForeign := func() bool {
		owner, isKnown := view.GetOwner(id)
		localID := view.GetSelf().Shard
		return isKnown && (localID == nil || *localID != owner.Shard)
	}
	// A replica that is not open yet, or that lags, returns NotOwner for the slots of its own shard too,
	// and its map may be as old.
	switch {
	case result.Status != shard.NotOwner || !isListedAsForeign() || c.replies.isRedirected(target):
	case view.GetSelf().Shard == nil || local != nil && local.ConfirmForeignSlot(&shard.Request{Slot: id, Arrival: c.batch.arrival, Turn: requestTurn{c.batch}}):
		c.batch.output.WriteRaw([]byte(emptyReply))
		return nil
	case isListedAsForeign():
		return command.Errorf("UNAVAILABLE this node cannot confirm that slot %d belongs to another shard", id)
	}
	c.recordResult(reply, result)
	return nil
}

func handleSlotStats(c *client, args [][]byte) error {
	query, err := admin.ParseSlotStatsQuery(args)
	if err == nil {
		c.executeOperation(&operation{run: func(c *client) error { return query.WriteReply(&c.batch.context, c.batch.operation.shard) }})
	}
	return err
}
