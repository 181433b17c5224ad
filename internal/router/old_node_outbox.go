package router

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// cutOutboxPrefix returns the result of a request on slot id without the prefix of wire.AppendOutboxPrefix. Only a node of release 0.6.0
// writes one. That node forwards the messages of scripts only after 20 s or more, so the router asks for that once.
func (c *connection) cutOutboxPrefix(id slot.ID, reply []byte) []byte {
	position, reply := wire.CutOutboxPrefix(reply)
	if position != 0 {
		messages := wire.MessageBatch{Messages: []wire.LogMessage{{Slot: id, Position: position}}}
		c.router.shards.Submit(&shardclient.Call{
			Request: shardclient.Request{Mode: wire.ModeForward, Slot: wire.ClusterChannelSlot, Principal: c.principal, Payload: messages.AppendPayload(nil)},
			Handler: shardclient.HandlerFunc(func(*shardclient.Call) {}),
		})
	}
	return reply
}
