package simulation

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const writeSkew, crossSlotEvent = "missed a conflict in another slot", "a transaction commits under a watch of another slot"

// committedMaximums holds the values that raiseMaximum has committed.
var committedMaximums = map[int]bool{}

func init() {
	registerFeature(feature{
		name: "cross-slot watch", share: 0.2,
		activities: []weightedActivity{{3, (*workload).raiseMaximum}},
		profiles: map[string]func(*settings){"cross-slot watch": func(s *settings) {
			s.activities, s.flushes, s.burstDuration = []activity{(*workload).raiseMaximum}, false, time.Millisecond
			s.pauseFocus, s.focusShare = []string{"shard.(*execution)"}, 0.1
		}},
		ownsKey:        func(key string) bool { return strings.HasSuffix(key, "maximum") },
		requiredEvents: []string{crossSlotEvent},
		mutants: []mutant{{"a commit ignores the watch of another slot", "cross-slot watch", writeSkew, []edit{
			{"shard/cross_slot_watch.go", "return watch.HasConflict.Load()", "return false"},
		}}},
	})
}

// raiseMaximum watches a key in each of two slots, and sets one of them above both. No value can then commit twice.
func (w *workload) raiseMaximum(c *client, _ *group) {
	conn, keys := c.connectToSlot(1), []string{findTag("skew", 1) + "maximum", findTag("skew", movingSlots[0]) + "maximum"}
	if conn == nil || w.flushes {
		return
	}
	replies := c.exchange(conn, []string{"WATCH", keys[0]}, []string{"WATCH", keys[1]}, []string{"GET", keys[0]}, []string{"GET", keys[1]})
	if c.selectReply(1, replies, 4).Kind == resp.KindError {
		c.disconnect(conn)
		return
	}
	value := 0
	for _, reply := range replies[2:] {
		stored, _ := strconv.Atoi(string(reply.Bytes)) // A missing key counts as 0.
		value = max(value, stored+1)
	}
	replies = c.exchange(conn, []string{"MULTI"}, []string{"SET", simulator.Choose(keys...), fmt.Sprint(value)}, []string{"EXEC"})
	if len(replies) == 3 && replies[2].Kind == resp.KindArray {
		if committedMaximums[value] {
			c.fail("two transactions have committed the maximum %d, so one has %s", value, writeSkew)
		}
		committedMaximums[value] = true
		c.recordEvent(crossSlotEvent)
	}
}
