package simulation

import (
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shard/deduplication"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	routedInvalidationEvent = "a router invalidates a cached key"
	routedMessageEvent      = "a router delivers a message"
	currentCaches           = "every cache behind a router is current"
)

// routedCache is a client's copy of one counter. value is empty while the client has none.
type routedCache struct{ storedKey, value string }

var routedCaches []*routedCache

// This feature covers what a node keeps for routers: stored results, watch tokens, tracked keys and subscriptions.
func init() {
	useCounters := func(s *settings, activities ...activity) {
		s.generators, s.activities, s.groupSlots, s.coldCounts = selectGenerators("INCRBY"), activities, movingSlots[:1], []int{0}
		s.clientCount, s.leaderShare, s.breakpointShare, s.migrates, s.flushes, routedShare = 6, 1, 0, false, false, 1
	}
	registerFeature(feature{
		name: "routed state", share: 0.15,
		configure: func(s *settings) {
			s.enableFeature(routerFeature)
			if simulator.WithProbability(0.3) {
				shrinkDeduplicationTable()
			}
		},
		start: func(s *schedule) {
			for _, g := range slices.Repeat(s.workload.groups, 2) {
				go s.workload.runRoutedCache(g)
				if s.hasFeature("sharded pub/sub") {
					go s.workload.runRoutedSubscriber(g)
				}
			}
		},
		stop: (*schedule).checkRoutedCaches,
		profiles: map[string]func(*settings){
			"routed watch": func(s *settings) {
				useCounters(s, (*workload).sendWatchedTransaction, (*workload).sendWatchedTransaction, (*workload).sendOperation)
				s.faults, s.faultInterval = []fault{simulator.Choose(transferFault, cutoverFault)}, 300*time.Millisecond
				s.minWatchDuration = 200 * time.Millisecond
			},
			"fenced cutover": func(s *settings) {
				useCounters(s, (*workload).sendOperation, (*workload).sendPipeline)
				s.faults, s.faultInterval = []fault{cutoverFault, cutoverFault, streamResetFault, streamCutFault}, 150*time.Millisecond
			},
			"routed messages": func(s *settings) {
				useCounters(s, (*workload).sendOperation, (*workload).publishMessages, (*workload).publishMessages)
				s.enableFeature("sharded pub/sub")
				s.faults, s.faultInterval = []fault{cutoverFault, transferFault}, 200*time.Millisecond
				expectsOpenSubscriptions = true
			},
			"routed pop": func(s *settings) {
				useCounters(s, (*workload).sendOperation, (*workload).sendBlockingPop, (*workload).sendBlockingPop)
				s.generators, s.clientCount = selectGenerators("RPUSH"), 8
				s.faults, s.faultInterval = []fault{streamResetFault, streamResetFault, transferFault, cutoverFault}, 100*time.Millisecond
				s.pauseFocus, s.focusShare = []string{"server/shardservice"}, 0.1
			},
			"evicted router": func(s *settings) {
				useCounters(s, (*workload).sendOperation, (*workload).sendPipeline)
				s.faults, s.faultInterval = []fault{streamResetFault, streamResetFault, transferFault}, 100*time.Millisecond
				s.pauseFocus, s.focusShare = []string{"server/shardservice"}, 0.1
				shrinkDeduplicationTable()
			},
		},
		requiredEvents: []string{routedInvalidationEvent, routedMessageEvent},
		mutants: []mutant{
			{"a watch token outlives its leader term", "routed watch", wrongAnswer,
				[]edit{{"shard/watchtoken/table.go", "token.tableID != t.id || ", ""}}},
			{"a watch token outlives a cutover", "routed watch", wrongAnswer,
				[]edit{{"shard/slot_state.go", "l.watchTokens.InvalidateSlot(id)", ""}}},
			{"a later WATCH renews a token", "routed watch", wrongAnswer,
				[]edit{{"shard/watchtoken/table.go", " && insertedAt <= token.counter", ""}}},
			{"a fence looks for results only in an owned slot", "fenced cutover", wrongAnswer, []edit{{"server/shardservice/fence.go",
				"\tcount := ", "\tif !c.shard.OwnsSlot(c.request.Slot) { results.Lengths, results.Payload = nil, nil }\n\tcount := "}}},
			{"a woken pop stores no result", "routed pop", wrongAnswer,
				[]edit{{"server/shardservice/wait.go", "op.Attempt = &x.attempt", ""}}},
			{"an eviction raises no horizon", "evicted router", wrongAnswer,
				[]edit{{"shard/deduplication/table.go", "max(t.header.horizon, r.maxSincePosition+1)", "0"}}},
			{"a fence ignores dropped results", "evicted router", wrongAnswer,
				[]edit{{"shard/deduplication/table.go", " || id.Sequence <= r.droppedThrough", ""}}},
			{"a router continues at the end of a new leader's message log", "routed messages", wrongMessage,
				[]edit{{"router/message_poller.go", "p.baseVersion, p.joining = 0, ", "p.cursor, p.baseVersion, p.joining = 0, 0, "}}},
			{"a filter outlives a cutover", "routed messages", "every subscriber",
				[]edit{{"shard/slot_state.go", "l.messageIndex.CloseSlot(id)", ""}}},
			{"a router's handover drops the position of a subscription", "routed messages", wrongMessage,
				[]edit{{"router/subscriptions.go", "position: state.Position, ", ""}}},
			{"a tracked key misses a write before its registration", "evicted router", currentCaches,
				[]edit{{"server/shardservice/listener.go", "!hasConflict(context, request.Watches)", "true"}}},
		},
	})
}

func shrinkDeduplicationTable() {
	limits := &deduplication.DefaultLimits
	limits.MaxRouterCount, limits.MaxRouterRowCount = simulator.Choose(1, 2), simulator.Choose(1, 3, 100)
}

func (w *workload) connectToRouter() (*client, *connection) {
	c := newClient(w.cluster, 0)
	return c, c.connectToNode(simulator.Choose(routers...))
}

// runRoutedCache reads a counter again after each invalidation, and after each disconnect.
func (w *workload) runRoutedCache(g *group) {
	cache := &routedCache{storedKey: g.getStoredKey(counterKeys[0])}
	routedCaches = append(routedCaches, cache)
	for ; !w.isStopping; time.Sleep(100 * time.Millisecond) {
		c, conn := w.connectToRouter()
		if conn == nil {
			continue
		}
		replies := c.exchange(conn, []string{"HELLO", "3"}, []string{"CLIENT", "TRACKING", "ON"})
		isOpen := len(replies) == 2 && replies[0].Kind == resp.KindMap && replies[1].Kind != resp.KindError
		for isOpen && !w.isStopping {
			isOpen = w.holdCachedValue(c, conn, cache)
			cache.value = ""
			time.Sleep(simulator.ChooseDuration(time.Millisecond, 100*time.Millisecond))
		}
		c.disconnect(conn)
	}
}

// holdCachedValue reads the key, and reports whether an invalidation has followed.
func (w *workload) holdCachedValue(c *client, conn *connection, cache *routedCache) (isInvalidated bool) {
	replies := c.exchange(conn, []string{"GET", cache.storedKey})
	if len(replies) == 0 || replies[0].Kind != resp.KindBulk && replies[0].Kind != resp.KindNull {
		return false
	}
	cache.value = "value " + string(replies[0].Bytes)
	_, err := conn.ReadValue()
	if err == nil {
		w.recordEvent(routedInvalidationEvent)
	}
	return err == nil
}

// checkRoutedCaches follows the last write. A cache that has missed its invalidation stays stale.
func (s *schedule) checkRoutedCaches() {
	s.waitUntilTrue(currentCaches, func() bool {
		return !slices.ContainsFunc(routedCaches, func(cache *routedCache) bool {
			current := "value " + string(s.executeCommand("GET", cache.storedKey).Bytes)
			return cache.value != "" && cache.value != current
		})
	})
}

func (w *workload) runRoutedSubscriber(g *group) {
	for ; !w.isStopping; time.Sleep(100 * time.Millisecond) {
		c, conn := w.connectToRouter()
		if conn == nil {
			continue
		}
		acknowledged := getMessageList(g, channelKey).acknowledgedPosition
		replies := c.exchange(conn, []string{"SSUBSCRIBE", g.getStoredKey(channelKey)})
		if len(replies) == 1 && replies[0].Kind != resp.KindError && !w.isStopping {
			w.receiveMessages(conn, getMessageList(g, channelKey), acknowledged)
		}
		c.disconnect(conn)
	}
}
