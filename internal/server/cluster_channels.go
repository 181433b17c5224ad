package server

import (
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/pubsub"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// MaxTopicBytes bounds a cluster-wide channel and a pattern, because matching them can take quadratic time.
const MaxTopicBytes = 1 << 10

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

// CheckTopicName fails for the name of a cluster-wide channel or pattern above MaxTopicBytes.
func CheckTopicName(name []byte) error {
	if len(name) > MaxTopicBytes {
		return command.Errorf("ERR channel or pattern size in bytes is %d, which exceeds the limit of %d", len(name), MaxTopicBytes)
	}
	return nil
}

func runClusterPublish(c *command.Context) error {
	b, isBatch := c.Publisher.(*batch)
	if !isBatch || b.routed == nil {
		return errNeedsRouter
	}
	err := CheckTopicName(c.Args[1])
	if err != nil {
		return err
	}
	var forwarder pubsub.Subscriber
	if target := b.operation.route; !target.hasSlot || target.slot != wire.ClusterChannelSlot {
		forwarder = b.routed.origin
	}
	subscriberCount, err := b.prepareMessage(wire.ClusterChannel, c.Args[1], c.Args[2], forwarder)
	if err == nil {
		c.Reply.WriteInt(int64(subscriberCount))
	}
	return err
}

// newTopicQuery returns a subcommand of PUBSUB. handleDirect, if set, replaces query for direct clients.
func newTopicQuery(name string, arity int, handleDirect handler, kind wire.TopicKind,
	query func(broker *pubsub.Broker, kind wire.TopicKind, names [][]byte) any,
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
		session.WriteValue(c.Reply, query(b.server.broker, kind, c.Args[2:]))
		return nil
	}
	return row
}

// listChannels leaves the matching of a pattern to the router.
func listChannels(broker *pubsub.Broker, kind wire.TopicKind, _ [][]byte) any {
	return broker.ListTopics(kind)
}

func countTopics(broker *pubsub.Broker, kind wire.TopicKind, _ [][]byte) any {
	return len(broker.ListTopics(kind))
}

func countSubscribers(broker *pubsub.Broker, kind wire.TopicKind, names [][]byte) any {
	var counts []any
	for _, name := range names {
		counts = append(counts, name, broker.CountSubscribers(wire.Topic{Kind: kind, Name: string(name)}))
	}
	return counts
}
