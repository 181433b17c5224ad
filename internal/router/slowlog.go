package router

import (
	"fmt"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/statistics"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func init() {
	registerCommands(map[string]commandEntry{
		"slowlog|get":   {handler: handleSlowLogGet},
		"slowlog|len":   newQuery(func(c *connection) any { return len(c.router.slowLog.ListEntries()) }),
		"slowlog|reset": {handler: handleSlowLogReset},
	})
}

// logIfSlow precedes the reply to e. The latency includes the wait for earlier replies.
func (c *connection) logIfSlow(e *entry) {
	r := &e.Request
	if r.arrival.IsZero() || !c.router.slowLog.IsSlow(c.work.now.Sub(r.arrival)) {
		return
	}
	args := [][]byte{[]byte("EXEC")}
	if r.mode != wire.ModeTransaction {
		args = decodeCommand(r.payload)
	}
	cmd, _ := command.Lookup(args) // The command has passed it before.
	var abbreviated statistics.AbbreviatedCommand
	abbreviated.CopyFrom(cmd, args)
	shard, _ := c.router.shards.GetOwner(e.Slot)
	target := fmt.Sprintf("(slot %d, shard %d)", e.Slot, shard)
	c.router.slowLog.AddEntry(&abbreviated, c.work.now.Sub(r.arrival), target, c.socket.RemoteAddr().String(), c.identity.Name.Load())
}

// decodeCommand undoes wire.AppendCommand.
func decodeCommand(payload []byte) [][]byte {
	count, _, _ := cutHeader(payload) // The router has encoded the payload itself.
	args, _ := resp.PeekArguments(make([][]byte, 0, count), payload)
	return args
}

func handleSlowLogGet(c *connection, _ *command.Command, args [][]byte) error {
	rows, err := c.router.slowLog.SelectRows(args)
	if err != nil {
		return err
	}
	return c.queueReply(rows)
}

func handleSlowLogReset(c *connection, _ *command.Command, _ [][]byte) error {
	c.router.slowLog.ClearEntries()
	return c.queueStatus("OK")
}
