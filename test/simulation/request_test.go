package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	secondOutcome      = "has a second outcome"
	requestReplayEvent = "REQUEST replays a result"
)

// identifiedWrite increments its own counter under REQUEST. Any client may resend or resolve it at any time.
type identifiedWrite struct {
	slot          slot.ID
	counterKey    string
	deadline      time.Time
	isTransaction bool
	// isExecuted and isCanceled are set by the replies that claim so.
	isExecuted, isCanceled bool
}

var identifiedWrites []*identifiedWrite

func init() {
	const profile = "requests with clock jumps"
	registerFeature(feature{
		name: "request", share: 0.3,
		activities: []weightedActivity{{5, (*workload).sendIdentifiedWrite}},
		profiles: map[string]func(*settings){profile: func(s *settings) {
			s.activities, s.flushes = []activity{(*workload).sendIdentifiedWrite}, false
			s.faults = append(s.faults, slices.Repeat([]fault{{"clock jump", (*injector).advanceClock}}, 1+len(s.faults)/2)...)
			s.faultInterval, hasClockJumps = 500*time.Millisecond, true
		}},
		checkFinalState: (*schedule).checkIdentifiedWrites,
		ownsKey:         func(key string) bool { return strings.Contains(key, "identified:") },
		requiredEvents:  []string{requestReplayEvent},
		mutants: []mutant{
			{"a request stores no reply", profile, secondOutcome, []edit{
				{"redis/command/request.go", "c.StoreRequestResult(identity.deadlineMillis, identity.id, head[:], reply)", "_ = head"},
			}},
			{"a canceled request stores no error", profile, secondOutcome, []edit{
				{"redis/command/request.go", "c.failedRequest = failedRequest{identity, err}", ""},
			}},
			{"a takeover skips the lookup of results", profile, secondOutcome, []edit{
				{"redis/keyspace/slot_counters.go", "c.requestBounds.exactEndMillis.Store(stored.requestBounds.endMillis)", ""},
			}},
			{"a spilled transaction omits its deadline", profile, secondOutcome, []edit{
				{"redis/keyspace/spilled_effects.go", "source.changes.requestBounds", "requestBounds{}"},
			}},
			{"a request ignores the horizon", profile, secondOutcome, []edit{
				{"redis/keyspace/request_results.go", "deadlineMillis < t.Counters.requestBounds.horizonMillis.Load()", "false"},
			}},
		},
	})
}

func (w *workload) sendIdentifiedWrite(c *client, g *group) {
	if len(identifiedWrites) == 0 || simulator.WithProbability(0.3) {
		identifiedWrites = append(identifiedWrites, &identifiedWrite{
			slot: g.slot, counterKey: fmt.Sprint(findTag("request", g.slot), "identified:", len(identifiedWrites)),
			deadline:      time.Now().Add(simulator.Choose(simulator.ChooseDuration(time.Microsecond, time.Second), time.Minute, 10*time.Minute)),
			isTransaction: simulator.WithProbability(0.5),
		})
	}
	c.attemptIdentifiedWrite(simulator.Choose(identifiedWrites[len(identifiedWrites)-1], simulator.Choose(identifiedWrites...)))
}

func (c *client) attemptIdentifiedWrite(w *identifiedWrite) {
	mode := simulator.Choose("RUN", "RUN", "RUN", "RESOLVE")
	commands := [][]string{{"REQUEST", w.counterKey, fmt.Sprint(w.deadline.UnixMilli()), mode, "INCR", w.counterKey}}
	if w.isTransaction {
		// The large value makes the transaction spill.
		padding := []string{"SET", findTag("request", w.slot) + "identified:padding", strings.Repeat("x", simulator.Choose(1, 1, 1500))}
		commands = [][]string{{"MULTI"}, commands[0], padding, {"EXEC"}}
	}
	reply := c.exchangeOnSlot(w.slot, commands...)
	if reply.Kind == resp.KindArray {
		reply = reply.Elements[0]
	}
	switch text := string(reply.Bytes); {
	case reply.Kind == resp.KindInteger:
		if w.isExecuted {
			c.recordEvent(requestReplayEvent)
		}
		w.isExecuted = true
	case reply.Kind == resp.KindNull, strings.HasPrefix(text, "CANCELED"), strings.HasPrefix(text, "EXPIRED"):
		w.isCanceled = true
	case strings.Contains(text, "the result is lost") && !hasClockJumps && time.Now().Before(w.deadline):
		c.fail("the result of %s was deleted before its deadline", w.counterKey)
	}
	if reply.Integer > 1 || w.isExecuted && w.isCanceled {
		c.fail("request %s %s: the reply is %d %q", w.counterKey, secondOutcome, reply.Integer, reply.Bytes)
	}
}

func (s *schedule) checkIdentifiedWrites() {
	for _, w := range identifiedWrites {
		switch count := string(s.executeCommand("GET", w.counterKey).Bytes); {
		case count == "" && w.isExecuted && !s.flushes:
			s.fail("the acknowledged %s is lost", w.counterKey)
		case count != "" && (count != "1" || w.isCanceled):
			s.fail("request %s %s: its counter is %s", w.counterKey, secondOutcome, count)
		}
	}
}
