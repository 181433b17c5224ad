package server

import (
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/server/shardservice"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	errNeedsRouter = command.Error("ERR cluster-wide channels need a router; on a node, use SPUBLISH and SSUBSCRIBE")
	routerNote     = "Only through a router."
)

func registerClusterChannelCommands() {
	command.RegisterGroup("pubsub",
		allowInScripts(markLinear("the subscribers and patterns",
			newCommand("publish", 3, command.PubSub|command.Fast, requireRouter, routerNote)), runClusterPublish),
		markLinear("the channels", newCommand("subscribe", -2, command.PubSub|stateful, requireRouter, routerNote)),
		markLinear("the channels", newCommand("unsubscribe", -1, command.PubSub|stateful, requireRouter, routerNote)),
		markLinear("the patterns", newCommand("psubscribe", -2, command.PubSub|stateful, requireRouter, routerNote)),
		markLinear("the patterns", newCommand("punsubscribe", -1, command.PubSub|stateful, requireRouter, routerNote)),
	)
}

func requireRouter(*client, [][]byte) error { return errNeedsRouter }

func runClusterPublish(c *command.Context) error {
	b, isBatch := c.Publisher.(*batch)
	if !isBatch || b.routed == nil {
		return errNeedsRouter
	}
	err := wire.Topic{Kind: wire.ClusterChannel, Name: string(c.Args[1])}.CheckName()
	if err != nil {
		return err
	}
	subscriberCount := 0
	switch target := b.operation.route; {
	case !target.hasSlot:
		b.routed.repetitionCause = shardservice.ErrNeedsSlot
		return shardservice.ErrNeedsSlot
	case target.slot == wire.ClusterChannelSlot:
		subscriberCount, err = b.appendMessage(keyspace.Message{Kind: keyspace.ClusterMessage, Channel: c.Args[1], Payload: c.Args[2]})
		if b.operation.flags&command.MayRunScript != 0 {
			subscriberCount = 0 // The result of a script must not depend on its slot.
		}
	case b.server.shardService.HasOutboxBacklog():
		return b.refusePublication(errOutboxBacklog)
	default:
		_, err = b.appendMessage(keyspace.Message{Kind: keyspace.OutboundMessage, Channel: c.Args[1], Payload: c.Args[2]})
	}
	if err == nil {
		c.PublicationCount++
		c.Reply.WriteInt(int64(subscriberCount))
	}
	return err
}

// newTopicQuery returns a subcommand of PUBSUB. handleDirect, if set, replaces query for direct clients.
func newTopicQuery(name string, arity int, handleDirect handler, kind wire.TopicKind,
	query func(server *Server, kind wire.TopicKind, names [][]byte) any,
) *command.Command {
	row := markLinear("the channels", newCommand(name, arity, command.PubSub, handleDirect, ""))
	if kind != wire.ShardChannel {
		row.Note = routerNote
	}
	row.Handler = func(c *command.Context) error {
		b, isBatch := c.Publisher.(*batch)
		if !isBatch {
			return errNeedsRouter
		}
		session.WriteValue(c.Reply, query(b.server, kind, c.Args[2:]))
		return nil
	}
	return row
}

// listTopics returns the names of the topics of kind that have a subscriber on this node, in any order.
func (s *Server) listTopics(kind wire.TopicKind) []string {
	names := s.config.Shard().GetMessageIndex().ListTopics(kind)
	if kind == wire.ShardChannel {
		names = append(names, s.broker.ListChannels()...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listChannels leaves the matching of a pattern to the router.
func listChannels(server *Server, kind wire.TopicKind, _ [][]byte) any {
	return server.listTopics(kind)
}

func countTopics(server *Server, kind wire.TopicKind, _ [][]byte) any {
	return len(server.listTopics(kind))
}

func countSubscribers(server *Server, kind wire.TopicKind, names [][]byte) any {
	var counts []any
	for _, name := range names {
		count := server.config.Shard().GetMessageIndex().CountSubscribers(wire.Topic{Kind: kind, Name: string(name)})
		if kind == wire.ShardChannel {
			count += server.broker.CountSubscribers(string(name))
		}
		counts = append(counts, name, count)
	}
	return counts
}

// noteOutboundMessages follows an operation that has succeeded.
func (b *batch) noteOutboundMessages() {
	for _, message := range slices.Backward(b.context.AppendedMessages) {
		if message.Kind == keyspace.OutboundMessage {
			b.server.shardService.NoteOutboundMessage(b.operation.route.slot, message.OutboxID)
			return
		}
	}
}
