//go:build extended

package consistency

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

var (
	playerCountFlag = flag.Int("players", 32, "players of 145 KB in each slot of TestManyTagsInFewSlots, a multiple of 8")
	faultPauseFlag  = flag.Duration("fault-interval", 2*time.Second, "mean time without faults in TestManyTagsInFewSlots")
)

const guildModel = "guild"

var tagSlots = []slot.ID{0, 1, 6000}

// checkGuilds requires that each read of a guild's coins has the initial sum.
func checkGuilds(h *history) (v violations) {
	for _, o := range h.Operations {
		sum := 0
		for _, balance := range o.Counts {
			sum += balance
		}
		if o.Model == guildModel && o.Outcome == okOutcome && sum != guildSize*initialCoins {
			v.addf("not atomic: the coins sum to %d in %v", sum, o)
		}
	}
	return v
}

// checkGroupPurchases requires that a purchase applied to all of its players or to none, whatever its reply was.
func checkGroupPurchases(h *history) (v violations) {
	appliedCounts := map[string]int{}
	for _, o := range h.Operations {
		for _, value := range o.Elements {
			appliedCounts[value]++
		}
	}
	for value, operations := range groupOperations(h.Operations, func(o operation) string { return o.Value }) {
		if count := appliedCounts[value]; count != 0 && count != len(operations) {
			v.addf("not atomic: applied to %d players of %v", count, operations)
		}
	}
	return v
}

// moveLargeSlots tries one migration and waits for its end. It cancels a quarter of the migrations.
func (d *migrationDriver) moveLargeSlots(random *rand.Rand) {
	ctx, cancel := context.WithTimeout(d.context, 10*operatorTimeout)
	defer cancel()
	slots := slot.NewSet(tagSlots[random.IntN(len(tagSlots))], tagSlots[random.IntN(len(tagSlots))])
	migrations, _ := d.cluster.Admin.StartMigrations(ctx, slots, api.ShardID(random.IntN(shardCount)), "")
	for _, migration := range migrations {
		d.recordStatus(migration, false)
		if random.IntN(4) == 0 {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(*playerCountFlag) * float64(time.Millisecond)))
			if status, err := d.cluster.Admin.CancelMigration(ctx, migration.ID); err == nil {
				d.recordStatus(status, true)
			}
		}
	}
	_, _ = d.cluster.Admin.WaitForMigrations(ctx, migrations, nil)
	time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
}

// injectSpacedFaults leaves time for large migrations. In some of it a replica is down, and so misses whole imports.
func (e *experiment) injectSpacedFaults(random *rand.Rand) {
	for end := e.getTime() + *durationFlag; e.getTime() < end; {
		e.injectFaults(random, time.Second)
		var stopped []*clustertest.Process
		for shard := range shardCount {
			if random.IntN(4) == 0 {
				stopped = append(stopped, e.cluster.ListShardNodes(shard)[e.seed%3])
				e.t.Logf("%v: outage in group %d", e.getTime().Round(time.Millisecond), shard)
			}
		}
		e.cluster.Kill(stopped...)
		time.Sleep(time.Duration(random.Int64N(1 + 2*int64(*faultPauseFlag))))
		e.cluster.Start(stopped...)
		e.faultCount.Add(int64(len(stopped)))
	}
}

func visitPlayers(clients []playerClient, visit func(c playerClient, playerIndex int)) {
	var group sync.WaitGroup
	for clientIndex, c := range clients {
		group.Go(func() {
			for _, id := range tagSlots {
				for playerIndex := clientIndex; playerIndex < *playerCountFlag; playerIndex += len(clients) {
					c.selectNode(id)
					visit(c, playerIndex)
				}
			}
		})
	}
	group.Wait()
}

// readFinalPlayer reads all that the player owns, and returns its keys.
func (c playerClient) readFinalPlayer(playerIndex int) (keys []string) {
	p := c.players[c.slot][playerIndex]
	c.repeatUntilExecuted(func() *operation { return c.auditInventory(p) })
	c.repeatUntilExecuted(func() *operation { return c.auditGuild(playerIndex) })
	c.readKey(operation{Object: p.prefix, Model: sequenceModel, Action: listAction, Key: p.prefix + "list"}, "LRANGE %s 0 -1")
	if len(c.operations[len(c.operations)-1].Elements) > 0 {
		keys = append(keys, p.prefix+"list")
	}
	c.readKey(operation{Action: getAction, Key: p.prefix + "location"}, "GET %s")
	location := c.operations[len(c.operations)-1].Observed
	return append(keys, location+"hash", location+"zset", p.prefix+"profile", p.prefix+"counter", p.prefix+"coins", p.prefix+"location")
}

// requireKeys waits until the expiring keys are deleted, and compares each shard's keys and key count with expectedKeys.
func (e *experiment) requireKeys(h *history, expectedKeys []string) {
	ownerships := h.listOwnerships()
	for shard := range shardCount {
		expected := slices.DeleteFunc(slices.Sorted(slices.Values(expectedKeys)), func(key string) bool {
			periods := ownerships[slot.HashKey([]byte(key))]
			return periods[len(periods)-1].shard != shard
		})
		clustertest.WaitUntil(e.t, fmt.Sprintf("shard %d has only the expected keys", shard), func() error {
			count, err := e.cluster.ConnectNode(e.cluster.FindLeader(shard).ClientAddress).DBSize(e.context).Result()
			if err == nil && int(count) != len(expected) {
				err = fmt.Errorf("DBSIZE is %d, expected %d", count, len(expected))
			}
			return err
		})
		require.Equal(e.t, strings.Join(expected, "\n"), strings.Join(slices.Sorted(slices.Values(e.listShard(shard).Keys)), "\n"))
	}
}

func (e *experiment) recordTagHistory(h *history) (expectedKeys []string) {
	for _, id := range slices.Concat(tagSlots, largeSlots) {
		h.InitialOwners[id] = e.cluster.FindOwner(id).Shard
	}
	players := makePlayers(*playerCountFlag)
	var clients []playerClient
	var steps []func()
	for range 24 {
		c := playerClient{e.addClient(), players}
		clients, steps = append(clients, c), append(steps, c.runRandomOperation)
	}
	visitPlayers(clients, func(c playerClient, playerIndex int) { c.loadPlayer(&players[c.slot][playerIndex]) })
	largeClients := []playerClient{{e.addClient(), players}, {e.addClient(), players}}
	steps = append(steps, largeClients[0].useLargeValue, largeClients[1].useLargeValue)
	templateClient := e.addClient()
	templateClient.createTemplates()
	expectedKeys = slices.Collect(maps.Keys(groupOperations(templateClient.operations, func(o operation) string { return o.Object })))
	for range 8 {
		steps = append(steps, playerClient{e.addReplicaClient(), players}.runRandomRead)
	}
	largeClients = append(largeClients, playerClient{e.addReplicaClient(), players})
	steps = append(steps, largeClients[2].useLargeValue)
	e.t.Logf("%v: loaded", e.getTime().Round(time.Millisecond))

	e.hasFaults.Store(true)
	stopClients := e.startLoops(steps...)
	h.Migrations = e.migrateDuringFaults((*migrationDriver).moveLargeSlots, e.injectSpacedFaults)
	stopClients()
	h.sortMigrations()

	for _, c := range largeClients {
		c.deleteLargeValues()
	}
	var mutex sync.Mutex
	visitPlayers(clients, func(c playerClient, playerIndex int) {
		keys := c.readFinalPlayer(playerIndex)
		mutex.Lock()
		defer mutex.Unlock()
		expectedKeys = append(expectedKeys, keys...)
	})
	for _, c := range e.clients {
		h.Operations = append(h.Operations, c.operations...)
	}
	return expectedKeys
}

// TestManyTagsInFewSlots aims at the locks of hash tags. With enough players it also covers reads from tables and the bulk transfer.
func TestManyTagsInFewSlots(t *testing.T) {
	t.Parallel()
	require.True(t, *playerCountFlag >= hotPlayerCount && *playerCountFlag%guildSize == 0,
		"-players is %d, expected a multiple of %d that is at least %d", *playerCountFlag, guildSize, hotPlayerCount)
	e, h := startExperiment(t), &history{InitialOwners: map[slot.ID]int{}}
	defer e.saveEvidenceOnFailure(h)
	expectedKeys := e.recordTagHistory(h)
	logCounts(t, h)
	t.Logf("%d keys of players and templates", len(expectedKeys))
	for _, check := range []func(*history) violations{checkErrors, checkSequences, checkRegisters, checkGroupPurchases, checkGuilds, checkMigrations, checkFollowerCoverage} {
		reportViolations(t, check(h))
	}
	e.requireKeys(h, expectedKeys)
	require.NoError(t, e.cluster.CheckRunning(e.cluster.Processes))
	e.cluster.RunCLI("verify")

	h.Operations = append(h.Operations, operation{Model: guildModel, Outcome: okOutcome, Counts: []int{1}},
		operation{Value: "partial"}, operation{Value: "partial", Elements: []string{"partial"}})
	require.NotEmpty(t, checkGuilds(h), "a wrong sum must be detected")
	require.NotEmpty(t, checkGroupPurchases(h), "a partial purchase must be detected")
}
