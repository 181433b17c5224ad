package simulation

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const notificationEvent = "a subscriber receives a keyspace notification"

// notificationSubscription holds the positions in the names of the keys that clusterPublishScript has set.
type notificationSubscription struct {
	list      *messageList
	positions []int
	hasEnded  bool
}

var notificationSubscriptions []*notificationSubscription

func init() {
	registerFeature(feature{
		name: "notifications", share: 0.1,
		configure: func(s *settings) { s.enableFeature(clusterChannelFeature) },
		profiles: map[string]func(*settings){"notifications": func(s *settings) {
			s.activities, routedShare = []activity{(*workload).publishClusterMessages, (*workload).sendOperation}, 1
			s.faults, s.faultInterval = []fault{cutoverFault, transferFault, simulator.Choose(streamResetFault, killFault, isolationFault)}, 200*time.Millisecond
		}},
		start: func(s *schedule) {
			s.publishThroughRouter([]string{"CONFIG", "SET", "notify-keyspace-events", "K$"})
			for _, g := range slices.Repeat(s.workload.groups, 2) {
				go s.workload.runNotificationSubscriber(getMessageList(g, clusterChannelKey))
			}
		},
		checkFinalState: (*schedule).checkNotifications,
		requiredEvents:  []string{notificationEvent},
		thresholds:      map[string]map[string]string{"server/shardservice": {"maxEventEntryCount": "2"}},
		mutants: []mutant{
			{"only a leader retains events", "notifications", wrongMessage,
				[]edit{{"shard/key_events.go", "s.catalog.Load().selectsEvent != nil || leader != nil && leader.eventLease.isActive.Load()", "leader != nil"}}},
			{"a router's handover drops the cursors of notifications", "notifications", wrongMessage,
				[]edit{{"router/session_state.go", "updateNotifications(s.NotificationCursors)", "updateNotifications(nil)"}}},
		},
	})
}

func (w *workload) runNotificationSubscriber(list *messageList) {
	prefix := wire.KeyspaceChannelPrefix + list.key
	for ; !w.isStopping; time.Sleep(100 * time.Millisecond) {
		c, conn := w.connectToRouter()
		if conn == nil {
			continue
		}
		if replies := c.exchange(conn, []string{"PSUBSCRIBE", prefix + "*"}); len(replies) == 1 && replies[0].Kind != resp.KindError && !w.isStopping {
			s := &notificationSubscription{list: list}
			notificationSubscriptions = append(notificationSubscriptions, s)
			for push, err := conn.ReadValue(); err == nil; push, err = conn.ReadValue() {
				position, err := strconv.Atoi(strings.TrimPrefix(string(push.Elements[2].Bytes), prefix))
				w.requireNoError(err)
				w.recordEvent(notificationEvent)
				s.positions = append(s.positions, position)
			}
			s.hasEnded = true
		}
		c.disconnect(conn)
	}
}

// checkNotifications requires that an open subscription has each committed position from its first one on, once. Two shards' may interleave.
func (s *schedule) checkNotifications() {
	time.Sleep(5 * time.Second)
	for _, checked := range notificationSubscriptions {
		length := int(s.executeCommand("LLEN", checked.list.key).Integer)
		positions := slices.Sorted(slices.Values(checked.positions))
		isUnique, count := len(slices.Compact(slices.Clone(positions))) == len(positions), len(positions)
		isComplete := count > 0 && positions[0]+count-1 == length
		if !isUnique || count > 0 && positions[count-1] > length || !checked.hasEnded && !isComplete {
			s.fail("%s the notifications of %s has received %v of %d", wrongMessage, checked.list.key, checked.positions, length)
		}
	}
}
