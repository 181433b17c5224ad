//go:build extended

package differential

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// One connection lasts through all rounds. Every other round runs during a migration, and the others follow a restart of the leader.
func TestRouterMatchesValkeyAcrossMigrationsAndRestarts(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, protocol int) {
		cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
		routed := dial(t, "tcp", cluster.StartRouter("--request-timeout", "30s").ClientAddress, protocol)
		id := slot.HashKey([]byte(keyPrefix))
		var migration api.Migration
		startRound := func(round int) {
			if owner := cluster.FindOwner(id); round%2 == 0 {
				migration = cluster.StartMigration(strconv.Itoa(int(id)), 1-owner.Shard)
			} else {
				cluster.Restart(owner)
			}
		}
		finishRound := func(round int) {
			if round%2 == 0 {
				final := cluster.WaitForMigration(migration)
				require.Equal(t, api.MigrationSucceeded, final.State, final.Message)
			}
			cluster.WaitUntilReady()
		}
		r := newRunner(t, routed, protocol)
		r.isRouter = true
		r.run(*commandCountFlag/4, startRound, finishRound)
		for _, name := range []string{"rename", "copy", "sunion", "sunionstore", "rpoplpush"} {
			require.Contains(t, string(r.check(nil, name, keyPrefix+"string0", "{other}key").Bytes), "CROSSSLOT")
		}

		valkey := startValkey(t, protocol)
		for _, scenario := range sessionScenarios {
			expected := runSession(t, valkey, protocol, scenario.blockingCommands, scenario.pipeline)
			require.Equal(t, expected, runSession(t, routed, protocol, scenario.blockingCommands, scenario.pipeline), "%+v", scenario)
		}
	})
}

func TestRouterMatchesStandaloneValkeyAcrossSlots(t *testing.T) {
	const anyKey = "{a}0|{a}1|{b}0|{b}1|{c}0|{d}0"
	parseTemplates := func(texts ...string) (templates []template) {
		for _, text := range texts {
			templates = append(templates, template{text: strings.ReplaceAll(text, "KEY", anyKey)})
		}
		return templates
	}
	// None fails in a transaction, which Valkey would not roll back.
	queued := parseTemplates("mget KEY [ KEY ]*", "mset KEY <short> [ KEY <short> ]*", "del|unlink|exists|touch KEY [ KEY ]*", "type KEY")
	others := parseTemplates("msetnx KEY <short> [ KEY <short> ]*", "rpush KEY <short>", "set KEY <short> pxat 1", "del KEY [ KEY ]*")
	forEachProtocol(t, func(t *testing.T, protocol int) {
		cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
		routed := dial(t, "tcp", cluster.StartRouter("--request-timeout", "30s").ClientAddress, protocol)
		r := &runner{t: t, valkey: startValkeyProcess(t, protocol, "no"), slotkv: routed, random: rand.New(rand.NewPCG(*seedFlag, uint64(protocol)))}
		for ; r.commandCount < *commandCountFlag/40; r.commandCount++ {
			r.check(nil, pickOne(r.random, pickOne(r.random, [][]template{queued, others})).generate(r.random)...)
			if r.random.IntN(4) > 0 {
				continue
			}
			r.check(nil, "multi")
			for range r.random.IntN(4) {
				r.check(nil, expandWords(r.random, strings.Fields(pickOne(r.random, queued).text))...)
			}
			r.check(nil, "exec")
		}
	})
}
