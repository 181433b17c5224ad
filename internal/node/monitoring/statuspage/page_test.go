package statuspage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	testShardCount = 240
	hottestSlot    = 5000
	markupText     = `<img src=x onerror="document.title='injected'">`
)

// buildEventSnapshot returns 240 shards during an event: 300 hot slots, one shard
// down, one degraded, and three migrations.
func buildEventSnapshot() Snapshot {
	random := rand.New(rand.NewPCG(1, 1))
	snapshot := Snapshot{Status: api.ClusterStatus{IsFormed: true, ActiveMigrationCount: 3, Spares: make([]api.NodeStatus, 6)}}
	totalRate, highestRate := 0.0, 0.0
	for index := range testShardCount {
		id := api.ShardID(index)
		shard := api.ShardStatus{ID: id, IsServing: index != 171, Leader: fmt.Sprintf("node-%d-0.test:7000", index)}
		shard.Slots = slot.NewRangeSet(slot.ID(index*slot.Count/testShardCount), slot.ID((index+1)*slot.Count/testShardCount-1))
		shard.SlotCount, shard.Load.StoredBytes = shard.Slots.Len(), 48e9+random.Int64N(4e9)
		for replica, role := range []api.NodeRole{api.RoleLeader, api.RoleFollower, api.RoleFollower} {
			identity := api.NodeIdentity{ClientAddress: fmt.Sprintf("node-%d-%d.test:7000", index, replica)}
			shard.Replicas = append(shard.Replicas, api.NodeStatus{NodeIdentity: identity, Role: role, IsDown: (index == 171 && replica > 0) || (index == 20 && replica == 2)})
		}
		for slotID := range shard.Slots.All() {
			rate := 30 + 80*random.Float64()
			if slotID == hottestSlot {
				rate = 9000
			} else if slotID > 4850 && slotID < 5150 {
				rate *= 2 + 14*random.Float64()
			}
			if shard.IsServing {
				snapshot.Load.Slots = append(snapshot.Load.Slots, api.SlotLoad{Slot: slotID, Shard: id, Rates: api.Rates{OperationsPerSecond: rate}})
				shard.Load.OperationsPerSecond += rate
			}
		}
		totalRate, highestRate = totalRate+shard.Load.OperationsPerSecond, max(highestRate, shard.Load.OperationsPerSecond)
		snapshot.Status.Shards = append(snapshot.Status.Shards, shard)
	}
	snapshot.Status.Imbalance.Load = highestRate * testShardCount / totalRate
	snapshot.Status.Warnings = []string{"Shard 171 is not serving."}
	snapshot.Load.Keys = []api.KeyLoad{{Key: "{event}:leaderboard", Slot: hottestSlot, Shard: 73, OperationsPerSecond: 8800}}
	for index, state := range []api.MigrationState{api.MigrationSnapshotting, api.MigrationSnapshotting, api.MigrationReplicating, api.MigrationSucceeded} {
		first := slot.ID(4870 + 68*index)
		migration := api.Migration{State: state, Progress: api.MigrationProgress{
			EstimatedBytes: 17e9, SnapshotBytes: min(int64(index+1)*6e9, 17e9), BytesPerSecond: 180e6, LagBytes: int64(3-index) * 7e6, WritesPerSecond: 7200, AppliesPerSecond: 52000,
		}}
		migration.MigrationSpec = api.MigrationSpec{ID: api.Epoch(412 - index), Slots: slot.NewRangeSet(first, first+23), Source: api.ShardID(71 + index), Destination: api.ShardID(200 + index)}
		if state.IsTerminal() {
			migration.Progress.PauseMicros = 2400
		}
		snapshot.Migrations = append(snapshot.Migrations, migration)
	}
	return snapshot
}

func addMarkup(snapshot Snapshot) Snapshot {
	snapshot.Load.Keys[0].Key, snapshot.Migrations[0].Message = markupText, markupText
	snapshot.Status.Warnings[0], snapshot.Status.Shards[171].Leader = markupText, markupText
	snapshot.Status.Shards[0].Replicas[0].ClientAddress = markupText
	return snapshot
}

func renderPage(t *testing.T, handler http.Handler, target string) string {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, target, nil))
	require.Equal(t, http.StatusOK, recorder.Code, recorder.Body.String())
	return recorder.Body.String()
}

func newFixedHandler(clusterName string, snapshot Snapshot) http.Handler {
	return NewHandler(clusterName, func(context.Context) Snapshot { return snapshot })
}

func TestPageShowsShardsAndMigrations(t *testing.T) {
	handler := newFixedHandler("test", buildEventSnapshot())
	page := renderPage(t, handler, "/")
	for _, text := range []string{"239 / 240", "717 / 720", "2 of 3 voters", "not serving", "71 → 200", "21 MB", "2.4 ms", `http-equiv="refresh"`} {
		require.Contains(t, page, text)
	}
	require.Equal(t, testShardCount, strings.Count(page, `<text class="owner"`), "every shard has a label")
	require.Less(t, len(page), 600<<10)
	require.NotContains(t, renderPage(t, handler, "/?paused"), `http-equiv="refresh"`)
}

func TestPageEscapesText(t *testing.T) {
	page := renderPage(t, newFixedHandler(markupText, addMarkup(buildEventSnapshot())), "/")
	require.NotContains(t, page, "<img")
	require.Contains(t, page, "&lt;img")
	require.Equal(t, `a\x00\xff\u202e`, formatKey("a\x00\xff\u202e"))
}

func TestPageWithoutLeaderShowsTheProblem(t *testing.T) {
	page := renderPage(t, newFixedHandler("test", Snapshot{Problems: []string{"no leader answered"}}), "/")
	require.Contains(t, page, "Not ready")
	require.Contains(t, page, "no leader answered")
}

func TestFillPathCoversExactlyItsSlots(t *testing.T) {
	slots, err := slot.ParseSet("0,3-20,2040-4100,16383")
	require.NoError(t, err)
	expected, actual := map[[2]int]int{}, map[[2]int]int{}
	for id := range slots.All() {
		column, row := locateSlot(int(id))
		expected[[2]int{column, row}] = 1
	}
	for rectangle := range strings.SplitSeq(strings.TrimSuffix(buildFillPath(slots), "z"), "z") {
		var column, row, width, height int
		_, err := fmt.Sscanf(rectangle, "M%d %dh%dv%d", &column, &row, &width, &height)
		require.NoError(t, err)
		for cell := range width * height {
			actual[[2]int{column + cell%width, row + cell/width}]++
		}
	}
	require.Equal(t, expected, actual)
}
