package simulation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	missingFunction = "lacks the function"
	functionEvent   = "a function is called"
	maxLibraryCount = 40
)

// libraries describes clients that concurrently load numbered libraries, each with one function.
var libraries struct {
	requestedCount int
	isConfirmed    [maxLibraryCount]bool
	// wasCalled has the functions that each slot has shown.
	wasCalled [slot.Count][maxLibraryCount]bool
}

func init() {
	activities := []weightedActivity{{1, (*workload).loadLibrary}, {3, (*workload).callFunction}}
	registerFeature(feature{
		name: "functions", share: 0.2, activities: activities,
		profiles: map[string]func(*settings){"functions": func(s *settings) {
			s.useOneSlot(simulator.Choose(movingSlots...))
			s.faults, s.faultInterval = []fault{controllerLinkFault, cutoverFault, transferFault, terminateFault}, 500*time.Millisecond
			s.activities, s.coldCounts = nil, []int{0}
			s.addActivities(activities, 1)
		}, "functions on followers": func(s *settings) {
			s.useOneSlot(simulator.Choose(dataSlots...))
			s.faults, s.migrates, s.allUseReplicas, s.coldCounts = nil, false, true, []int{0}
			s.activities, s.clientCount, s.thinkTime = []activity{(*workload).loadLibrary, (*workload).callLatestFunction}, 8, 50*time.Millisecond
			s.pauseFocus, s.focusShare, s.otherShare = []string{"shard.(*Shard).SetCatalog"}, 0, 0
			s.rareShare, s.rareInterval, s.breakpointShare = 0.3, 0, 0
		}},
		checkFinalState: (*schedule).checkFunctions,
		ownsKey:         func(key string) bool { return strings.Contains(key, "called:") },
		requiredEvents:  []string{functionEvent},
		mutants: []mutant{
			{"a load does not wait for the shards", "functions", missingFunction, []edit{{"shard/functions.go", "len(status.UnconfirmedShards) == 0 &&", ""}}},
			{"a follower runs a function", "functions on followers", missingFunction, []edit{{"shard/functions.go", "f.RequireLeader()", ""}}},
			{"a load overwrites a concurrent one", "functions", missingFunction, []edit{
				{"shard/functions.go", "switch {\n\t\tcase err != nil:", "change.PreviousVersion = current.GetVersion()\n\t\tswitch {\n\t\tcase err != nil:"},
			}},
		},
	})
}

func (w *workload) loadLibrary(c *client, _ *group) {
	if libraries.requestedCount == maxLibraryCount || !simulator.WithProbability(0.3) {
		return
	}
	index := libraries.requestedCount
	libraries.requestedCount++
	code := fmt.Sprintf("#!lua name=l%d\nredis.register_function{function_name = 'f%[1]d', flags = {'no-writes'}, "+
		"callback = function(keys) return %[1]d + redis.call('exists', keys[1]) end}", index)
	reply := c.exchangeOnSlot(simulator.Choose(dataSlots...), []string{"FUNCTION", "LOAD", code})
	c.Logf("the load of library %d returned %q", index, reply.Bytes)
	libraries.isConfirmed[index] = reply.Kind != resp.KindError
}

func (w *workload) callFunction(c *client, g *group) {
	if count := libraries.requestedCount; count > 0 {
		c.probeFunction(g.slot, simulator.Choose(rand.IntN(count), max(count-1-rand.IntN(3), 0)))
	}
}

func (w *workload) callLatestFunction(c *client, g *group) {
	for range 30 {
		if count := libraries.requestedCount; count > 0 {
			c.probeFunction(g.slot, count-1)
		}
	}
}

func (c *client) probeFunction(id slot.ID, index int) (isAnswered bool) {
	isRequired := libraries.isConfirmed[index] || libraries.wasCalled[id][index]
	reply := c.exchangeOnSlot(id, []string{simulator.Choose("FCALL", "FCALL_RO"), fmt.Sprint("f", index), "1", findTag("functions", id) + "called:"})
	isMissing := strings.Contains(string(reply.Bytes), "Function not found")
	switch {
	case isMissing && isRequired:
		c.fail("slot %d %s f%d", id, missingFunction, index)
	case reply.Kind == resp.KindError:
		return isMissing
	case reply.Integer != int64(index):
		c.fail("function f%d returned %d", index, reply.Integer)
	}
	libraries.wasCalled[id][index] = true
	c.recordEvent(functionEvent)
	return true
}

func (s *schedule) checkFunctions() {
	for index := range libraries.requestedCount {
		id := simulator.Choose(dataSlots...)
		s.waitUntilTrue("a slot answers FCALL", func() bool { return s.checker.probeFunction(id, index) })
	}
}
