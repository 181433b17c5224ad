package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	unwatchedWrite     = "without its required watch"
	requiredWatchEvent = "a required watch is enforced"
	maxPatternCount    = 60
)

var controllerLinkFault = fault{"shard without controllers", (*injector).cutOffControllers}

// requiredWatches describes an operator who requires a watch for one numbered key after another.
var requiredWatches struct {
	// The keys below requestedCount may require a watch, and those below confirmedCount must.
	requestedCount, confirmedCount int
	// enforcedCounts holds the same bound as confirmedCount, as the replies of each slot have shown it.
	enforcedCounts [slot.Count]int
	isChanging     bool
}

func init() {
	registerFeature(feature{
		name: "catalog", share: 0.3,
		activities: []weightedActivity{{4, (*workload).sendUnwatchedTransaction}},
		faults:     []fault{controllerLinkFault},
		profiles: map[string]func(*settings){"catalog": func(s *settings) {
			s.useOneSlot(simulator.Choose(movingSlots...))
			s.faults, s.faultInterval = []fault{controllerLinkFault, cutoverFault, cutoverFault, terminateFault}, 500*time.Millisecond
			s.activities, s.coldCounts = []activity{(*workload).sendUnwatchedTransaction}, []int{0}
		}, "catalog with a silent shard": func(s *settings) {
			s.scenario = (*schedule).changeCatalogWithoutShard
		}},
		start:           func(s *schedule) { go s.changeCatalogRepeatedly() },
		checkFinalState: (*schedule).checkCatalogConverges,
		ownsKey:         func(key string) bool { return strings.Contains(key, "guarded:") },
		requiredEvents:  []string{requiredWatchEvent},
		mutants: []mutant{
			{"EXEC ignores required watches", "catalog", unwatchedWrite, []edit{
				{"redis/command/transaction.go", "c.HasGuardedWrites()", "false"},
			}},
			{"a handoff omits the catalog", "catalog", unwatchedWrite, []edit{
				{"migration/protocol/apply.go", "export.Catalog = s.catalog", ""},
			}},
			{"a restart loses the catalog", "catalog", unwatchedWrite, []edit{
				{"migration/protocol/catalog.go", "s.store.PutRecord(catalogKey, encodeJSON(s.catalog))", ""},
			}},
			{"a silent shard confirms the catalog", "catalog with a silent shard", unwatchedWrite, []edit{
				{"controller/catalog.go", "status.UnconfirmedShards[id] = err.Error()", "_ = err"},
			}},
		},
	})
}

func (i *injector) cutOffControllers(m *member) {
	i.runWithoutControllers(m.shard, func() { time.Sleep(simulator.ChooseDuration(time.Second, 5*time.Second)) })
}

func (c *cluster) runWithoutControllers(shard api.ShardID, run func()) {
	for _, node := range c.listReplicas(shard) {
		for _, controller := range c.controllers {
			defer c.Cut(controller.Machine, node.Machine)()
		}
	}
	run()
}

// changeCatalogWithoutShard keeps a shard silent for longer than the controllers wait for it, which few random faults do.
func (s *schedule) changeCatalogWithoutShard() {
	s.runWithoutControllers(api.ShardID(s.shardCount-1), func() {
		time.Sleep(15 * time.Second)
		for range 10 {
			s.checker.probeRequiredWatch(slot.Count - 1)
		}
	})
}

func (s *schedule) changeCatalogRepeatedly() {
	requiredWatches.isChanging = true
	for !s.workload.isStopping && requiredWatches.requestedCount < maxPatternCount {
		requiredWatches.requestedCount++
		ctx, cancel := context.WithTimeout(context.Background(), simulator.Choose(300*time.Millisecond, 8*time.Second, 8*time.Second))
		_ = s.requestRequiredWatches(ctx) // A fault explains any error.
		cancel()
		time.Sleep(simulator.ChooseDuration(50*time.Millisecond, time.Second))
	}
	requiredWatches.isChanging = false
}

func (s *schedule) requestRequiredWatches(ctx context.Context) error {
	var patterns catalog.KeyPatterns
	for index := range requiredWatches.requestedCount {
		patterns = append(patterns, fmt.Sprint("*guarded:", index))
	}
	client := admin.NewClient(simulator.Choose(s.listReplicas(0)...).clientAddress)
	defer client.Close()
	_, err := admin.EditCatalog(ctx, client, catalog.RequiredWatches, 0, func(catalog.KeyPatterns) (catalog.KeyPatterns, error) {
		return patterns, nil
	})
	s.Logf("the request for %d required watches returned error %v", len(patterns), err)
	if err == nil {
		requiredWatches.confirmedCount = len(patterns)
	}
	return err
}

func (w *workload) sendUnwatchedTransaction(c *client, g *group) { c.probeRequiredWatch(g.slot) }

// probeRequiredWatch writes a key near the last one that requires a watch.
func (c *client) probeRequiredWatch(id slot.ID) {
	state := &requiredWatches
	requiredCount := max(state.confirmedCount, state.enforcedCounts[id])
	index := max(requiredCount-rand.IntN(2), 0)
	key := fmt.Sprint(findTag("catalog", id), "guarded:", index)
	write := simulator.Choose([]string{"INCR", key}, []string{"EVAL", "return redis.call('incr', KEYS[1])", "1", key})
	switch reply := c.exchangeOnSlot(id, []string{"MULTI"}, write, []string{"EXEC"}); {
	case reply.Kind == resp.KindArray && index < requiredCount:
		c.fail("a transaction wrote %s %s", key, unwatchedWrite)
	case reply.Kind == resp.KindNull && index >= state.requestedCount:
		c.fail("a transaction on %s, which requires no watch, returned null", key)
	case reply.Kind == resp.KindNull:
		state.enforcedCounts[id] = max(state.enforcedCounts[id], index+1)
		c.recordEvent(requiredWatchEvent)
	}
}

func (s *schedule) checkCatalogConverges() {
	s.waitUntilTrue("the last change of the catalog ends", func() bool { return !requiredWatches.isChanging })
	s.waitUntil("every shard confirms the catalog", s.requestRequiredWatches)
	for _, id := range dataSlots {
		s.waitUntilTrue("a slot enforces the last required watch", func() bool {
			s.checker.probeRequiredWatch(id)
			return requiredWatches.enforcedCounts[id] == requiredWatches.confirmedCount
		})
	}
}
