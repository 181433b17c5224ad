package server

import (
	"slices"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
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
	// A script does not wait for the earlier commands of its pipeline, so it needs the outbox in any slot.
	isScript := b.operation.flags&command.MayRunScript != 0
	switch target := b.operation.route; {
	case !target.hasSlot:
		b.routed.repetitionCause = shardservice.ErrNeedsSlot
		return shardservice.ErrNeedsSlot
	case target.slot == wire.ClusterChannelSlot && !isScript:
		subscriberCount, err = b.appendMessage(keyspace.Message{Kind: keyspace.ClusterMessage, Channel: c.Args[1], Payload: c.Args[2]})
	case !b.routed.origin.ForwardsOutbox():
		return command.Errorf("ERR the router %v", clusterversion.ErrOldPeer)
	case b.routed.origin.HasOutboxBacklog():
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

// prefixOutboxPosition tells the router of the outbound messages of the operation whose result starts at mark.
func prefixOutboxPosition(c *command.Context, mark resp.Mark) {
	for _, message := range slices.Backward(c.AppendedMessages) {
		if message.Kind == keyspace.OutboundMessage {
			result := resp.Writer{Protocol: c.Reply.Protocol}
			result.MoveFrom(c.Reply, mark, c.Reply.GetMark())
			c.Reply.Truncate(mark)
			c.Reply.WriteRaw(wire.AppendOutboxPrefix(nil, message.OutboxID))
			c.Reply.MoveFrom(&result, resp.Mark{}, result.GetMark())
			return
		}
	}
}
