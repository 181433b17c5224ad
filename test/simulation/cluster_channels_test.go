package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	clusterChannelFeature = "cluster channels"
	// clusterChannelKey names the list of a group's committed cluster-wide messages, and with the suffix 0 or 1 their two channels.
	clusterChannelKey    = "a:broadcast"
	clusterPublishScript = `local n = redis.call('RPUSH', KEYS[1], ARGV[1]); redis.call('PUBLISH', KEYS[1] .. n % 2, n .. ' ' .. ARGV[1]); return n`
	announcementEvent    = "a subscriber receives an announcement"
)

// announcement is a message on a channel that no list records.
type announcement struct {
	sentAt time.Time
	// acknowledgedAt is zero unless the publisher has had a success.
	acknowledgedAt time.Time
	// predecessor is the index of the announcement that the same pipeline has sent before this plain PUBLISH, or -1.
	predecessor int
	// source names the slot in which the message commits, and is empty for that of the channels.
	source string
}

// announcementSubscription holds the indexes of the received announcements.
type announcementSubscription struct {
	node        *member
	confirmedAt time.Time
	indexes     []int
	hasEnded    bool
}

var (
	announcements             []*announcement
	announcementSubscriptions []*announcementSubscription

	channelCutoverFault = fault{"cutover of the cluster-wide channels", func(i *injector, m *member) {
		i.migrator.runMigration(wire.ClusterChannelSlot, m.shard, false)
	}}
)

func init() {
	activities := []activity{(*workload).publishClusterMessages, (*workload).publishAnnouncements}
	registerFeature(feature{
		name: clusterChannelFeature, share: 0.15, faults: []fault{channelCutoverFault},
		activities: []weightedActivity{{4, activities[0]}, {4, activities[1]}},
		configure: func(s *settings) {
			s.enableFeature(routerFeature)
			s.enableFeature("sharded pub/sub")
		},
		profiles: map[string]func(*settings){
			"cluster channels": func(s *settings) { s.activities, routedShare = append(activities, (*workload).sendOperation), 1 },
			"moving cluster channels": func(s *settings) {
				s.activities, s.clientCount, s.breakpointShare, routedShare = append(activities, (*workload).sendOperation), 6, 0, 1
				s.faults, s.faultInterval = []fault{channelCutoverFault, cutoverFault, transferFault, streamResetFault}, 150*time.Millisecond
				expectsOpenSubscriptions = true
			},
		},
		start: func(s *schedule) {
			for _, g := range s.workload.groups {
				go s.workload.runClusterSubscriber(g)
				go s.workload.runAnnouncementSubscriber()
			}
		},
		stop:           (*schedule).checkAnnouncements,
		ownsKey:        func(storedKey string) bool { return strings.HasSuffix(storedKey, "}"+clusterChannelKey[2:]) },
		requiredEvents: []string{announcementEvent},
		thresholds: map[string]map[string]string{
			"router":              {"maxPushesPerPoll": "2"},
			"shard/messageindex":  {"maxMatchCount": "4"},
			"server/shardservice": {"usualPageBytes": "200", "backlogPageBytes": "800", "maxReadMessageCount": "3", "maxMessageBatchBytes": "64"},
		},
		mutants: []mutant{
			{"a forwarded message is published again", "moving cluster channels", wrongMessage,
				[]edit{{"server/shardservice/outbox_forwarding.go", "message.Position > context.GetForwardedID(message.Slot)", "true"}}},
			{"a router forwards only the messages of its own command", "moving cluster channels", wrongMessage,
				[]edit{{"server/shardservice/outbox_forwarding.go", "query.AfterID = context.GetForwardedID(query.Slot)", "query.AfterID = query.LastID - 1"}}},
			{"a leader confirms messages that it has not forwarded", "moving cluster channels", wrongMessage,
				[]edit{{"server/shardservice/outbox_queue.go", "count, err := s.requestForwarding(positions)", "s.confirmOutboxes(positions[1:])\n\tcount, err := s.requestForwarding(positions)"}}},
			{"a filter drops matches without a scan", "moving cluster channels", wrongMessage,
				[]edit{{"shard/messageindex/filter.go", "f.indexedAfter, dropped.subscribed.indexedAfter = dropped.position, ", "dropped.subscribed.indexedAfter = "}}},
		},
	})
}

func makeClusterPublication(g *group, value string) []string {
	return []string{"EVAL", clusterPublishScript, "1", g.getStoredKey(clusterChannelKey), value}
}

func (w *workload) publishClusterMessages(c *client, g *group) {
	conn := c.connectToNode(simulator.Choose(routers...))
	if conn == nil {
		return
	}
	var commands [][]string
	for range simulator.Choose(1, 1, 3) {
		commands = append(commands, makeClusterPublication(g, "m"+w.makeNumber()))
	}
	c.exchange(conn, commands...)
}

// runClusterSubscriber receives two channels, whose messages alternate, by their names or by a pattern.
func (w *workload) runClusterSubscriber(g *group) {
	list := getMessageList(g, clusterChannelKey)
	for ; !w.isStopping; time.Sleep(100 * time.Millisecond) {
		c, conn := w.connectToRouter()
		if conn == nil {
			continue
		}
		subscribe := simulator.Choose([]string{"SUBSCRIBE", list.key + "0", list.key + "1"}, []string{"PSUBSCRIBE", list.key + "?"})
		if replies := c.exchange(conn, subscribe); len(replies) == 1 && replies[0].Kind != resp.KindError && !w.isStopping {
			for range subscribe[2:] {
				_, _ = conn.ReadValue() // The next read fails too.
			}
			w.receiveMessages(conn, list, 0) // The messages of earlier scripts may still be on their way.
		}
		c.disconnect(conn)
	}
}

// publishAnnouncements pipelines a PUBLISH in any form, and then a plain one.
func (w *workload) publishAnnouncements(c *client, g *group) {
	conn := c.connectToNode(simulator.Choose(routers...))
	if conn == nil {
		return
	}
	index, key := len(announcements), g.getStoredKey(clusterChannelKey)
	first, second := &announcement{sentAt: time.Now(), predecessor: -1}, &announcement{sentAt: time.Now(), predecessor: index}
	announcements = append(announcements, first, second)
	publish := []string{"PUBLISH", "news.first", fmt.Sprint(index)}
	const script = `return redis.call('PUBLISH', ARGV[1], ARGV[2])`
	forms := [][][]string{
		{publish}, {{"MULTI"}, {"LLEN", key}, publish, {"EXEC"}}, {{"EVAL", script, "1", key, publish[1], publish[2]}}, {{"EVAL", script, "0", publish[1], publish[2]}},
	}
	form := simulator.Choose(0, 1, 2, 3)
	if form == 3 {
		first.source = fmt.Sprint("unknown ", index)
	} else if form > 0 && g.slot != wire.ClusterChannelSlot {
		first.source = fmt.Sprint(g.slot)
	}
	commands := append(forms[form], []string{"PUBLISH", "news.second", fmt.Sprint(index + 1)})
	replies := c.exchange(conn, commands...)
	hasError := slices.ContainsFunc(replies, func(reply timedReply) bool { return reply.Kind == resp.KindError })
	if len(replies) == len(commands) && !hasError {
		first.acknowledgedAt, second.acknowledgedAt = time.Now(), time.Now()
	}
}

func (w *workload) runAnnouncementSubscriber() {
	for ; !w.isStopping; time.Sleep(100 * time.Millisecond) {
		c, conn := w.connectToRouter()
		if conn == nil {
			continue
		}
		if replies := c.exchange(conn, []string{"PSUBSCRIBE", "news.*"}); len(replies) == 1 && replies[0].Kind != resp.KindError && !w.isStopping {
			s := &announcementSubscription{node: conn.node, confirmedAt: time.Now()}
			announcementSubscriptions = append(announcementSubscriptions, s)
			for push, err := conn.ReadValue(); err == nil; push, err = conn.ReadValue() {
				var index int
				_, err = fmt.Sscan(string(push.Elements[3].Bytes), &index)
				w.requireNoError(err)
				w.recordEvent(announcementEvent)
				s.indexes = append(s.indexes, index)
			}
			s.hasEnded = true
		}
		c.disconnect(conn)
	}
}

// publishThroughRouter repeats command until it succeeds.
func (s *schedule) publishThroughRouter(command []string) {
	s.waitUntil("a router publishes", func(context.Context) error {
		start, conn := time.Now(), s.checker.connectToNode(simulator.Choose(routers...))
		if conn == nil {
			return errors.New("no connection")
		}
		if replies := s.checker.exchange(conn, command); len(replies) == 0 || replies[0].Kind == resp.KindError {
			return fmt.Errorf("%s returned %v after %v", conn.node.Name, replies, time.Since(start))
		}
		return nil
	})
}

// checkAnnouncements requires that a subscriber gets each acknowledged one once. It follows those of its own slot and of the slot
// of the channels that were acknowledged before it was sent.
func (s *schedule) checkAnnouncements() {
	lastIndex := len(announcements)
	announcements = append(announcements, &announcement{sentAt: time.Now(), predecessor: -1})
	s.publishThroughRouter([]string{"PUBLISH", "news.last", fmt.Sprint(lastIndex)})
	s.waitUntilTrue("every subscriber has each acknowledged announcement", func() bool {
		return !slices.ContainsFunc(announcementSubscriptions, func(a *announcementSubscription) bool {
			for index, expected := range announcements {
				isDue := index == lastIndex || !expected.acknowledgedAt.IsZero() && expected.sentAt.After(a.confirmedAt)
				if isDue && !a.hasEnded && !slices.Contains(a.indexes, index) {
					return true
				}
			}
			return false
		})
	})
	for _, checked := range announcementSubscriptions {
		isReceived := map[int]bool{}
		for _, index := range checked.indexes {
			if isReceived[index] && index != lastIndex {
				s.fail("%s the announcements on %s has received %d twice", wrongMessage, checked.node.Name, index)
			}
			for earlierIndex, earlier := range announcements {
				mustPrecede := earlier.acknowledgedAt.Before(announcements[index].sentAt) || announcements[index].predecessor == earlierIndex
				mustPrecede = mustPrecede && (earlier.source == "" || earlier.source == announcements[index].source)
				if mustPrecede && !earlier.acknowledgedAt.IsZero() && earlier.sentAt.After(checked.confirmedAt) && !isReceived[earlierIndex] {
					s.fail("%s the announcements on %s has received %d without the earlier %d", wrongMessage, checked.node.Name, index, earlierIndex)
				}
			}
			isReceived[index] = true
		}
	}
}
