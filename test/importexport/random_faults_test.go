//go:build extended

package importexport

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

var faultCountFlag = flag.Int("faults", 12, "faults of TestSharedImportUnderRandomFaults")

func TestSharedImportUnderRandomFaults(t *testing.T) {
	t.Parallel()
	primaries, source := startSourceCluster(t, 3)
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	stopTraffic := startTraffic(t, source)
	first := startImport(t, cluster, primaries[0].address)
	importers, ownersBySlot := []*liveImport{first, first.startSecondImporter()}, map[slot.ID]int{}
	first.waitForWrites(source)
	for range *faultCountFlag {
		switch choice := rand.IntN(10); {
		case choice < 3:
			t.Log("an importer is killed")
			importer := importers[rand.IntN(len(importers))]
			importer.kill()
			time.Sleep(rand.N(time.Second))
			importer.start()
		case choice < 7:
			id := slot.HashKey([]byte(strconv.Itoa(rand.IntN(4))))
			owner, isMoved := ownersBySlot[id]
			if !isMoved {
				owner = int(id) * len(primaries) / slot.Count
			}
			ownersBySlot[id] = (owner + 1 + rand.IntN(len(primaries)-1)) % len(primaries)
			t.Logf("slot %d moves from source %d to %d, atomically: %t", id, owner, ownersBySlot[id], choice < 5)
			if choice < 5 {
				moveSlotAtomically(t, id, primaries[owner], primaries[ownersBySlot[id]])
			} else {
				moveSlotByKeys(t, id, primaries[owner], primaries[ownersBySlot[id]])
			}
			waitForSameSlotMaps(t, primaries)
		case choice < 8:
			t.Log("a leader of the destination restarts")
			cluster.Restart(cluster.FindLeader(rand.IntN(2)))
		case choice < 9:
			t.Log("the links to a source break")
			primaries[rand.IntN(len(primaries))].run(t, "client", "kill", "type", "replica")
		default:
			t.Log("--finish runs without a pause")
			clustertest.RequireFailure(t, "the source accepted writes", append(slices.Clone(first.args), "--finish")...)
		}
		time.Sleep(rand.N(2 * time.Second))
	}
	stopTraffic()
	clustertest.RequireSuccess(t, append(slices.Clone(first.args), "--finish")...)
	requireSameContents(t, readAllContents(t, primaries), first.destination)
	for _, importer := range importers {
		// An importer that starts after the end is refused.
		if err := importer.process.Wait(); !strings.Contains(importer.readLog(), "has ended") {
			require.NoError(t, err, importer.readLog())
		}
		require.NotContains(t, importer.readLog(), "will fail")
	}
}
