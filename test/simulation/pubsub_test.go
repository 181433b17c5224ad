package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	// channelKey names both a group's channel and the list of its committed messages.
	channelKey = "a:channel"
	// publishScript sends a value with its position in that list, from 1, and returns the position.
	publishScript = `local n = redis.call('RPUSH', KEYS[1], ARGV[1]); redis.call('SPUBLISH', KEYS[1], n .. ' ' .. ARGV[1]); return n`

	messageEvent, wrongMessage = "a subscriber receives a message", "a subscriber of"
)

// messageList is the list of a group in which a script records each message that it publishes.
type messageList struct {
	group *group
	key   string
	// acknowledgedPosition is the highest one whose publisher has its reply.
	acknowledgedPosition int
}

// subscription lasts from its confirmation until a sunsubscribe push or a disconnect.
type subscription struct {
	list     *messageList
	node     *member
	messages []channelMessage
	hasEnded bool
}

type channelMessage struct {
	position int
	value    string
}

var (
	subscriptions []*subscription
	messageLists  = map[string]*messageList{}
	// expectsOpenSubscriptions is set if no router fails, so that none may disconnect a subscriber.
	expectsOpenSubscriptions bool
)

func getMessageList(g *group, key string) *messageList {
	storedKey := g.getStoredKey(key)
	if messageLists[storedKey] == nil {
		messageLists[storedKey] = &messageList{group: g, key: storedKey}
	}
	return messageLists[storedKey]
}

func init() {
	registerFeature(feature{
		name: "sharded pub/sub", share: 0.3,
		activities: []weightedActivity{{4, (*workload).publishMessages}},
		configure:  func(s *settings) { s.flushes = false },
		profiles: map[string]func(*settings){"sharded pub/sub": func(s *settings) {
			s.activities = []activity{(*workload).sendOperation, (*workload).publishMessages, (*workload).publishMessages}
			s.faults = []fault{simulator.Choose(isolationFault, cutoverFault), simulator.Choose(faults...)}
		}},
		start: func(s *schedule) {
			for _, g := range slices.Repeat(s.workload.groups, 2) {
				go s.workload.runSubscriber(g)
			}
		},
		stop:           (*schedule).checkSubscriptions,
		ownsKey:        func(storedKey string) bool { return strings.HasSuffix(storedKey, "}"+channelKey[2:]) },
		requiredEvents: []string{messageEvent},
		mutants: []mutant{
			{"an uncommitted message is delivered", "sharded pub/sub", wrongMessage, []edit{
				{"server/pubsub/publications.go", "entry.future.Wait() == shard.Confirmed", "true"},
				{"server/pubsub/publications.go", "b.publications[index].future.IsResolved()", "true"},
			}},
			{"a relayed subscription outlives a handoff", "sharded pub/sub", "every subscriber", []edit{
				{"server/pubsub/relay.go", "r.findEpoch(s.Channel) != epoch", "epoch == 0"},
			}},
		},
	})
}

func makePublication(g *group, value string) []string {
	return []string{"EVAL", publishScript, "1", g.getStoredKey(channelKey), value}
}

func (w *workload) publishMessages(c *client, g *group) {
	conn := c.connectToSlot(g.slot)
	if conn == nil {
		return
	}
	var commands [][]string
	for range simulator.Choose(1, 1, 3) {
		commands = append(commands, makePublication(g, "m"+w.makeNumber()))
	}
	for _, reply := range c.exchange(conn, commands...) {
		if reply.Kind == resp.KindError {
			c.recordError(&operation{client: c.index, group: g, commands: commands}, string(reply.Bytes))
		}
		getMessageList(g, channelKey).recordReply(reply.Value)
	}
}

func (l *messageList) recordReply(reply resp.Value) {
	if reply.Kind == resp.KindInteger {
		l.acknowledgedPosition = max(l.acknowledgedPosition, int(reply.Integer))
	}
}

// runSubscriber subscribes again whenever its subscription ends. A follower or a node of another shard relays the messages.
func (w *workload) runSubscriber(g *group) {
	c := newClient(w.cluster, 0)
	handshake := simulator.Choose([]string{"PING"}, []string{"READONLY"}, []string{"CLIENT", "SETINFO", "LIB-NAME", "go-redis"})
	for ; !w.isStopping; time.Sleep(simulator.ChooseDuration(time.Millisecond, 100*time.Millisecond)) {
		conn := c.connectToSlot(g.slot)
		if conn == nil {
			continue
		}
		delete(c.routes, g.slot)
		subscribe := []string{"SSUBSCRIBE", g.getStoredKey(channelKey)}
		replies := c.exchange(conn, handshake, subscribe)
		if len(replies) == 2 && replies[1].Kind == resp.KindError {
			c.recordError(&operation{group: g, commands: [][]string{subscribe}}, string(replies[1].Bytes))
		} else if len(replies) == 2 && !w.isStopping {
			w.receiveMessages(conn, getMessageList(g, channelKey), 0)
		}
		c.disconnect(conn)
	}
}

// receiveMessages requires consecutive positions: a subscription that may have missed a message must end. The first one must
// exceed earlierPosition, whose publisher had its reply before the client subscribed.
func (w *workload) receiveMessages(conn *connection, list *messageList, earlierPosition int) {
	s, g := &subscription{list: list, node: conn.node}, list.group
	subscriptions = append(subscriptions, s)
	number, isRouted := len(subscriptions), slices.Contains(routers, conn.node)
	w.Logf("subscription %d to %s on %s starts", number, list.key, conn.node.Name)
	for {
		push, err := conn.ReadValue()
		w.Logf("subscription %d receives %s, %v", number, formatReply("", push), err)
		if err != nil || string(push.Elements[0].Bytes) == "sunsubscribe" {
			if s.hasEnded = true; isRouted && expectsOpenSubscriptions {
				w.fail("%s %s on %s was disconnected", wrongMessage, g.name, s.node.Name)
			}
			return
		}
		var message channelMessage
		_, err = fmt.Sscan(string(push.Elements[len(push.Elements)-1].Bytes), &message.position, &message.value)
		w.requireNoError(err)
		if message.position <= earlierPosition || s.messages != nil && message.position != s.getLastMessage().position+1 {
			w.fail("%s %s on %s has received %v after %v", wrongMessage, g.name, s.node.Name, message, s.getLastMessage())
		}
		s.messages = append(s.messages, message)
		if isRouted {
			w.recordEvent(routedMessageEvent)
		} else {
			w.recordEvent(messageEvent)
		}
	}
}

func (s *subscription) getLastMessage() channelMessage {
	if s.messages == nil {
		return channelMessage{}
	}
	return s.messages[len(s.messages)-1]
}

// checkSubscriptions requires that each open subscription still gets messages, and that all received ones have committed.
func (s *schedule) checkSubscriptions() {
	const lastValue = "last"
	committed := map[*messageList][]resp.Value{}
	for _, g := range s.workload.groups {
		s.executeOnSlot(g.slot, makePublication(g, lastValue))
		if s.hasFeature(clusterChannelFeature) {
			s.publishThroughRouter(makeClusterPublication(g, lastValue))
		}
	}
	s.waitUntilTrue("every subscriber has the last message", func() bool {
		return !slices.ContainsFunc(subscriptions, func(open *subscription) bool {
			return !open.hasEnded && !slices.ContainsFunc(open.messages, func(m channelMessage) bool { return m.value == lastValue })
		})
	})
	for _, checked := range subscriptions {
		if committed[checked.list] == nil {
			committed[checked.list] = s.executeCommand("LRANGE", checked.list.key, "0", "-1").Elements
		}
		values := committed[checked.list]
		for _, message := range checked.messages {
			if message.position > len(values) || string(values[message.position-1].Bytes) != message.value {
				s.fail("%s %s on %s has received the uncommitted %v", wrongMessage, checked.list.group.name, checked.node.Name, message)
			}
		}
	}
}
