package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	repeatedOrder = "ONCE has applied"
	replayEvent   = "ONCE replays a reply"
	deadlineEvent = "ONCE refuses a passed deadline"
	tokenTTL      = 3 * time.Second
)

// order increments its own counter under ONCE. Any client may resend it at any time.
type order struct {
	slot       slot.ID
	counterKey string
	commands   [][]string
	// deadline is zero for a token with tokenTTL.
	deadline time.Time
	// earliestCommit is a lower bound on the time of the order's commit.
	earliestCommit time.Time
	isAcknowledged bool
}

var (
	orders []*order
	// hasClockJumps excludes the checks that need a correct clock.
	hasClockJumps bool
)

func init() {
	sendOnlyOrders := func(s *settings) { s.activities, s.flushes = []activity{(*workload).sendOrder}, false }
	registerFeature(feature{
		name: "once", share: 0.3,
		activities: []weightedActivity{{5, (*workload).sendOrder}},
		profiles: map[string]func(*settings){
			"once with clock jumps": func(s *settings) {
				sendOnlyOrders(s)
				s.faults = append(s.faults, slices.Repeat([]fault{{"clock jump", (*injector).advanceClock}}, 1+len(s.faults)/2)...)
				s.faultInterval, hasClockJumps = 500*time.Millisecond, true
			},
			"once with a slow commit": func(s *settings) {
				sendOnlyOrders(s)
				s.faults, s.migrates, s.scenario = nil, false, (*schedule).commitOrderSlowly
			},
		},
		checkFinalState: (*schedule).checkOrders,
		ownsKey:         func(key string) bool { return strings.Contains(key, "order:") },
		requiredEvents:  []string{replayEvent, deadlineEvent},
		mutants: []mutant{
			{"a command stores no token", "once with clock jumps", repeatedOrder, []edit{
				{"redis/command/once.go", "c.storeToken(&request, payload.Bytes())", ""},
			}},
			{"a transaction stores no token", "once with clock jumps", repeatedOrder, []edit{
				{"redis/command/once_request.go", "c.storeToken(request, payload.Bytes())", ""},
			}},
			{"a takeover forgets the passed deadlines", "once with clock jumps", repeatedOrder, []edit{
				{"redis/keyspace/slot_counters.go", "t.putCounter(deadlineKey, uint64(changes.passedDeadlineMillis))", ""},
			}},
			{"a takeover extends no token", "once with a slow commit", repeatedOrder, []edit{
				{"redis/keyspace/token_lifetime.go", "r.lifetime != 0 &&", "false &&"},
			}},
		},
	})
}

// setClockOffset shifts the expiry clock of all processes. lowerThresholds supplies its body.
func setClockOffset(offset time.Duration) { _, _ = offset, shard.MaxHold }

// advanceClock lets tokens expire long before their deadlines, and then corrects the clock.
func (*injector) advanceClock(*member) {
	setClockOffset(time.Hour)
	time.Sleep(simulator.ChooseDuration(10*time.Millisecond, 500*time.Millisecond))
	setClockOffset(0)
}

func newOrder(id slot.ID, hasDeadline bool) *order {
	o := &order{slot: id, counterKey: fmt.Sprint(findTag("once", id), "order:", len(orders)), earliestCommit: time.Now()}
	once, write := []string{"ONCE", o.counterKey + ":token", fmt.Sprint(tokenTTL.Seconds())}, []string{"INCR", o.counterKey}
	if hasDeadline {
		o.deadline = time.Now().Add(simulator.Choose(simulator.ChooseDuration(time.Microsecond, time.Second), time.Minute))
		once = append(once[:2], "PXAT", fmt.Sprint(o.deadline.UnixMilli()))
	}
	// The large value makes the transaction spill.
	padding := []string{"SET", findTag("once", id) + "order:padding", strings.Repeat("x", simulator.Choose(1, 1, 1500))}
	o.commands = simulator.Choose([][]string{slices.Concat(once, write)}, [][]string{{"MULTI"}, once, write, padding, {"EXEC"}})
	orders = append(orders, o)
	return o
}

func (w *workload) sendOrder(c *client, g *group) {
	if len(orders) == 0 || simulator.WithProbability(0.3) {
		c.attemptOrder(newOrder(g.slot, hasClockJumps || simulator.WithProbability(0.5)))
	} else {
		c.attemptOrder(simulator.Choose(orders[len(orders)-1], simulator.Choose(orders...)))
	}
}

func (c *client) attemptOrder(o *order) {
	reply := c.exchangeOnSlot(o.slot, o.commands...)
	if reply.Kind == resp.KindArray {
		reply = reply.Elements[1]
	}
	switch {
	case reply.Kind == resp.KindInteger:
		if reply.Integer > 1 && (!o.deadline.IsZero() || time.Since(o.earliestCommit) < time.Duration(reply.Integer-1)*tokenTTL) {
			c.fail("%s %d times: %v", repeatedOrder, reply.Integer, o.counterKey)
		}
		if o.isAcknowledged {
			c.recordEvent(replayEvent)
		}
		o.isAcknowledged = true
	case strings.Contains(string(reply.Bytes), "EXPIRED"):
		if !hasClockJumps && (o.deadline.IsZero() || time.Now().UnixMilli() <= o.deadline.UnixMilli()) {
			c.fail("%s was refused before its deadline", o.counterKey)
		}
		c.recordEvent(deadlineEvent)
	}
}

// commitOrderSlowly pauses the followers for longer than tokenTTL, with the entry of an order in their sockets.
func (s *schedule) commitOrderSlowly() {
	id := s.groupSlots[0]
	s.executeCommand("EXISTS", findTag("once", id))
	followers := s.injector.listPeers(s.checker.routes[id])
	setStopped := func(isStopped bool) {
		for _, follower := range followers {
			follower.Process.SetStopped(isStopped)
		}
	}
	setStopped(true)
	o := newOrder(id, false)
	o.earliestCommit = time.Now().Add(2 * tokenTTL)
	time.AfterFunc(2*tokenTTL, func() { setStopped(false) })
	s.checker.attemptOrder(o)
	time.Sleep(time.Until(o.earliestCommit))
	s.waitUntilTrue("the order is acknowledged", func() bool {
		s.checker.attemptOrder(o)
		return o.isAcknowledged
	})
}

func (s *schedule) checkOrders() {
	for _, o := range orders {
		switch count := string(s.executeCommand("GET", o.counterKey).Bytes); {
		case count == "" && o.isAcknowledged && !s.flushes:
			s.fail("the acknowledged %s is lost", o.counterKey)
		case count != "" && count != "1" && !o.deadline.IsZero():
			s.fail("%s %s times: %v", repeatedOrder, count, o.counterKey)
		}
	}
}
