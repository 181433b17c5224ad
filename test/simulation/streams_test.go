package simulation

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	// streamKey has one consumer group with one consumer. The model knows an entry by its value, not by its ID.
	streamKey                          = "b:stream"
	maxStreamLength, maxDeliveryLength = 12, 2
	streamWakeupEvent                  = "a blocked XREAD returns an entry"
)

// consumerGroup is apart from the stream's value, because its changes abort no watched transaction.
type consumerGroup struct {
	exists bool
	// deliveredCount entries at the start of the stream have been delivered.
	deliveredCount, pendingCount int16
}

func init() {
	appendEntry := func(w *workload) []string {
		return []string{"XADD", streamKey, "MAXLEN", strconv.Itoa(maxStreamLength), "*", "field", w.makeValue()}
	}
	useGroup := func(*workload) []string {
		name := simulator.Choose("XGROUP CREATE", "XREADGROUP", "XREADGROUP", "XREADGROUP", "XPENDING", "XGROUP DELCONSUMER")
		return []string{name, streamKey}
	}
	registerFeature(feature{
		name: "streams", share: 0.3,
		activities:    []weightedActivity{{1, (*workload).waitForStreamEntry}},
		generators:    map[string]commandGenerator{"XADD": appendEntry, "consumer group": useGroup},
		modelCommands: streamCommands,
		configure:     func(*settings) { groupKeys = append(groupKeys, streamKey) },
		profiles: map[string]func(*settings){"streams": func(s *settings) {
			s.generators, s.flushes = selectGenerators("XADD", "consumer group"), false
		}},
		requiredEvents: []string{streamWakeupEvent},
		mutants: []mutant{
			{"a new entry wakes no reader", "streams", outage, []edit{{"redis/keyspace/stream.go", "t.markReady()", ""}}},
			{"a delivery leaves the position of its group", "streams", wrongAnswer, []edit{
				{"redis/command/stream_read.go", "group.Save()", ""},
			}},
		},
	})
}

var streamCommands = map[string]modelCommand{
	"XADD": {
		format: func(resp.Value) string { return okReply },
		apply: func(s *groupState, command []string) string {
			values := append(s.getList(streamKey), command[len(command)-1])
			if len(values) > maxStreamLength {
				values, s.consumers.deliveredCount = values[1:], max(s.consumers.deliveredCount-1, 0)
			}
			s.setValue(streamKey, strings.Join(values, " "))
			return okReply
		},
	},
	"XRANGE": {
		isRead: true, format: formatStreamEntries,
		apply: func(s *groupState, _ []string) string { return formatArray(s.getList(streamKey)) },
	},
	"XGROUP CREATE": {
		sent: []string{"XGROUP", "CREATE", streamKey, "group", "0"},
		apply: func(s *groupState, _ []string) string {
			if s.consumers.exists || s.getValue(streamKey) == "" {
				return errorReply
			}
			s.consumers.exists = true
			return okReply
		},
	},
	"XREADGROUP": {
		sent:   []string{"XREADGROUP", "GROUP", "group", "consumer", "COUNT", strconv.Itoa(maxDeliveryLength), "STREAMS", streamKey, ">"},
		format: func(reply resp.Value) string { return formatStreamEntries(reply.Elements[0].Elements[1]) },
		apply: requireConsumerGroup(func(s *groupState) string {
			values := s.getList(streamKey)[s.consumers.deliveredCount:]
			count := int16(min(len(values), maxDeliveryLength))
			if count == 0 {
				return nilReply
			}
			s.consumers.deliveredCount += count
			s.consumers.pendingCount += count
			return formatArray(values[:count])
		}),
	},
	"XPENDING": {
		isRead: true, sent: []string{"XPENDING", streamKey, "group"},
		format: func(reply resp.Value) string { return formatReply("", reply.Elements[0]) },
		apply:  requireConsumerGroup(func(s *groupState) string { return strconv.Itoa(int(s.consumers.pendingCount)) }),
	},
	"XGROUP DELCONSUMER": {
		sent: []string{"XGROUP", "DELCONSUMER", streamKey, "group", "consumer"},
		apply: requireConsumerGroup(func(s *groupState) (reply string) {
			reply, s.consumers.pendingCount = strconv.Itoa(int(s.consumers.pendingCount)), 0
			return reply
		}),
	},
}

func requireConsumerGroup(apply func(*groupState) string) func(*groupState, []string) string {
	return func(s *groupState, _ []string) string {
		if !s.consumers.exists {
			return errorReply
		}
		return apply(s)
	}
}

func formatStreamEntries(entries resp.Value) string {
	var values []string
	for _, entry := range entries.Elements {
		values = append(values, formatReply("", entry.Elements[1].Elements[1]))
	}
	return formatArray(values)
}

// waitForStreamEntry blocks an XREAD without a timeout, appends an entry, and waits for any reply or a disconnect.
func (w *workload) waitForStreamEntry(c *client, g *group) {
	route := c.connectToSlot(g.slot)
	if route == nil || w.flushes {
		return
	}
	reader, key := newClient(w.cluster, c.index), g.getStoredKey(streamKey)
	conn := reader.connectToNode(route.node)
	if conn == nil {
		return
	}
	defer reader.disconnect(conn)
	newest := reader.exchange(conn, []string{"XREVRANGE", key, "+", "-", "COUNT", "1"})
	if len(newest) == 0 || len(newest[0].Elements) == 0 {
		return
	}
	lastID, result := string(newest[0].Elements[0].Elements[0].Bytes), make(chan []timedReply, 1)
	go func() { result <- reader.exchange(conn, []string{"XREAD", "BLOCK", "0", "STREAMS", key, lastID}) }()
	time.Sleep(simulator.ChooseDuration(time.Microsecond, time.Second))
	write := &operation{group: g, form: chooseForm(), commands: [][]string{commandGenerators["XADD"](w)}}
	route = c.connectToSlot(g.slot)
	if route != nil && c.sendPipeline(route, write) {
		w.Logf("client %d waits for an entry of %s after %s from %s", c.index, g.name, lastID, conn.node.Name)
		if slices.ContainsFunc(<-result, func(reply timedReply) bool { return reply.Kind == resp.KindArray }) {
			w.recordEvent(streamWakeupEvent)
		}
	}
}
