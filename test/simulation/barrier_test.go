package simulation

import (
	"strings"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

const barrierEvent = "an operation follows a refused one"

// Every schedule checks the barrier. These profiles cause the refusals that raise it.
func init() {
	const raise = "err.IsRefusal() && target.hasSlot &&"
	registerFeature(feature{
		name: "barrier",
		profiles: map[string]func(*settings){
			"overloaded pipeline": func(s *settings) { profiles["pipeline"](s) },
			"pipeline on a full disk": func(s *settings) {
				profiles["pipeline"](s)
				s.faults = []fault{fullDiskFault}
			},
		},
		requiredEvents: []string{barrierEvent},
		mutants: []mutant{
			{"an overload raises no barrier", "overloaded pipeline", reordering, []edit{
				{"server/refusals.go", raise, raise + " err.Cause != outcome.Overloaded &&"},
			}},
			{"a full disk raises no barrier", "pipeline on a full disk", reordering, []edit{
				{"server/refusals.go", raise, raise + " err.Cause != outcome.DiskFull &&"},
			}},
		},
	})
}

// checkBarrier checks the last of operations, which have arrived together. After an error that refuses one, no later one
// on its slot may run, or get a redirect, after which its client would resend it.
func (c *client) checkBarrier(operations []*operation, outcomes []outcome) {
	last, lastOutcome := operations[len(operations)-1], outcomes[len(outcomes)-1]
	for index, earlier := range operations[:len(operations)-1] {
		code := resp.ParseErrorCode(strings.TrimPrefix(earlier.reply, "-"))
		if outcomes[index] != refused || code != "UNAVAILABLE" && code != "OOM" || earlier.group.slot != last.group.slot {
			continue
		}
		c.recordEvent(barrierEvent)
		if lastOutcome != refused && lastOutcome != overtaken {
			c.fail("a pipeline continued after %q to %v:\n%v returned %s", earlier.reply, earlier, last, last.reply)
		}
	}
}
