package statuspage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/controller/health"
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
	snapshot := Snapshot{Status: api.ClusterStatus{IsFormed: true, ActiveMigrationCount: 3, Spares: make([]api.NodeStatus, 6), Controllers: make([]api.ControllerStatus, 3)}}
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
				snapshot.Load.Slots = append(snapshot.Load.Slots, api.SlotLoad{Slot: slotID, Shard: id, StoredBytes: 730e6, Rates: api.Rates{OperationsPerSecond: rate}})
				shard.Load.OperationsPerSecond += rate
			}
		}
		snapshot.Status.Shards = append(snapshot.Status.Shards, shard)
	}
	snapshot.Load.UnreachableShards = []api.ShardID{171}
	snapshot.Status.Warnings = []string{api.FormatNoLeaderWarning(171), "replica node-20-2.test:7000 of shard 20 is down",
		"replica node-171-1.test:7000 of shard 171 is down", "replica node-171-2.test:7000 of shard 171 is down"}
	failedAt := time.Now().Add(-5 * time.Minute)
	snapshot.Status.WarningOnsets = map[string]api.Onset{}
	for _, warning := range snapshot.Status.Warnings {
		snapshot.Status.WarningOnsets[warning] = api.Onset{Time: failedAt}
	}
	for _, node := range []string{"20-2.test:7000 of shard 20", "171-1.test:7000 of shard 171", "171-2.test:7000 of shard 171"} {
		snapshot.Events = append(snapshot.Events, api.Event{Time: failedAt, Kind: api.EventProcess, Message: "node node-" + node + " is down"})
	}
	snapshot.Events = append(snapshot.Events, api.Event{Time: time.Now(), Kind: api.EventMigration, Message: "migration 409 of slots 5074-5097 from shard 74 to shard 203 succeeded after 1m35s"})
	snapshot.Load.Keys = []api.KeyLoad{{Key: "{event}:leaderboard", Slot: hottestSlot, Shard: 73, OperationsPerSecond: 8800}}
	for index, state := range []api.MigrationState{api.MigrationSnapshotting, api.MigrationSnapshotting, api.MigrationReplicating, api.MigrationSucceeded} {
		first := slot.ID(4870 + 68*index)
		migration := api.Migration{State: state, Progress: api.MigrationProgress{
			EstimatedBytes: 17e9, MovedBytes: min(int64(index+1)*6e9, 17e9), BytesPerSecond: 180e6, LagBytes: int64(3-index) * 7e6, WritesPerSecond: 7200, AppliesPerSecond: 52000,
		}}
		migration.MigrationSpec = api.MigrationSpec{ID: api.Epoch(412 - index), Slots: slot.NewRangeSet(first, first+23), Source: api.ShardID(71 + index), Destination: api.ShardID(200 + index)}
		if state.IsTerminal() {
			migration.Progress.PauseMicros = 2400
			migration.UpdatedAt = time.Now()
			migration.CreatedAt = migration.UpdatedAt.Add(-95 * time.Second)
		}
		snapshot.Migrations = append(snapshot.Migrations, migration)
	}
	return snapshot
}

func addMarkup(snapshot Snapshot) Snapshot {
	snapshot.Load.Keys[0].Key, snapshot.Migrations[0].Message = markupText, markupText
	snapshot.Status.Warnings[0], snapshot.Status.Shards[170].Leader = markupText, markupText
	snapshot.Status.Shards[0].Replicas[0].ClientAddress, snapshot.Events[0].Message = markupText, markupText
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
	for _, text := range []string{"239 / 240", "717 / 720", "2 of 3 voters", "not serving", `>71</a> → <a href="#shard-200">`, "21 MB", "2.4 ms", `http-equiv="refresh"`} {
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
	require.Contains(t, page, "State unknown")
	require.Contains(t, page, "no leader answered")
}

func TestShardWithoutLeaderShowsNoLeaderAndNoSize(t *testing.T) {
	snapshot := buildEventSnapshot()
	snapshot.Status.Warnings = append([]string{"a", "b", "c", "d"}, snapshot.Status.Warnings...)
	view := buildPageView("test", snapshot, time.Now())
	require.Equal(t, condition{down, "shard 171 has no serving leader, so 68 slots are unavailable"}, view.Alerts[0].condition)
	require.Len(t, view.CollapsedAlerts, 4)
	require.Equal(t, buildFillPath(snapshot.Status.Shards[171].Slots), view.UnknownPath)
	require.Contains(t, renderPage(t, newFixedHandler("test", snapshot), "/"),
		`not serving</span></td><td data-label="Load" class="number">unknown</td><td data-label="Ops/s" class="number">unknown</td><td data-label="Stored" class="number">unknown</td><td data-label="Leader">none</td>`)
}

func TestPageShowsEventsOnsetsAndLiveSpares(t *testing.T) {
	snapshot := buildEventSnapshot()
	for range 2 * maxListedEvents {
		snapshot.Events = append(snapshot.Events, api.Event{Time: time.Now(), Kind: api.EventMigration, Message: "a migration started"})
	}
	snapshot.Events = append(snapshot.Events, api.Event{Kind: api.EventOperator, Message: "user alice sent a request"})
	snapshot.Status.Spares[0].IsDown = true
	page := renderPage(t, newFixedHandler("test", snapshot), "/")
	require.NotContains(t, page, "alice", "only operators may read the operators' actions")
	for _, text := range []string{"node node-20-2.test:7000 of shard 20 is down", "UTC (5 minutes ago)", "Spares up</dt><dd>5 / 6"} {
		require.Contains(t, page, text)
	}
}

func TestPageCountsTheRowsThatItOmits(t *testing.T) {
	snapshot := buildEventSnapshot()
	snapshot.Events = slices.Repeat([]api.Event{{Time: time.Now(), Kind: api.EventOutage}}, maxListedEvents+7)
	for index := range snapshot.Status.Shards {
		snapshot.Status.Shards[index].IsServing = false
	}
	page := renderPage(t, newFixedHandler("test", snapshot), "/")
	require.Contains(t, page, ">7 more are in <code>slotkv events")
	require.Contains(t, page, fmt.Sprint(">", testShardCount-maxListedRows, " more are unhealthy"))
}

func TestPageCountsOmittedRoutersKeysAndMigrations(t *testing.T) {
	snapshot := buildEventSnapshot()
	snapshot.Status.Routers, snapshot.Load.Keys = make([]api.RouterReport, maxListedRows+2), make([]api.KeyLoad, maxListedRows+3)
	snapshot.Migrations = slices.Repeat([]api.Migration{{State: api.MigrationSucceeded}}, maxEndedRows+4)
	page := renderPage(t, newFixedHandler("test", snapshot), "/")
	for _, text := range []string{">2 more are in <code>slotkv status", ">3 more are in <code>slotkv top", ">4 more are in <code>slotkv migrations", "8 of 240"} {
		require.Contains(t, page, text)
	}
}

func TestPageCountsNoRoutersAndLabelsTheirFigures(t *testing.T) {
	snapshot := buildEventSnapshot()
	require.Contains(t, renderPage(t, newFixedHandler("test", snapshot), "/"), `<a href="#routers">0</a>`)
	snapshot.Status.Routers = []api.RouterReport{{ConnectionCount: 17}}
	page := renderPage(t, newFixedHandler("test", snapshot), "/")
	for _, text := range []string{`data-label="Connections" class="number">17<`, `data-label="Commands/s"`, `data-label="Errors/s"`} {
		require.Contains(t, page, text)
	}
}

func TestCopiedBytesKeepTheirUnitWhenAMigrationEnds(t *testing.T) {
	snapshot := buildEventSnapshot()
	snapshot.Migrations = []api.Migration{{State: api.MigrationSucceeded, Progress: api.MigrationProgress{EstimatedBytes: 1.1e6, SnapshotBytes: 16e6}}}
	require.Contains(t, renderPage(t, newFixedHandler("test", snapshot), "/"), `data-label="Copied" class="number">1.1 MB<`)
}

func TestSlotsAreRankedByTheirCost(t *testing.T) {
	const scriptSlot = 1000
	snapshot := Snapshot{Load: api.LoadReport{Slots: []api.SlotLoad{{Slot: scriptSlot, Rates: api.Rates{OperationsPerSecond: 7, CostPerSecond: 7200}}}}}
	for index := range slot.ID(9) {
		snapshot.Load.Slots = append(snapshot.Load.Slots, api.SlotLoad{Slot: 100 * index, Rates: api.Rates{OperationsPerSecond: 200, CostPerSecond: 200}})
	}
	first := buildPageView("test", snapshot, time.Now()).BusiestRanges[0]
	require.EqualValues(t, scriptSlot, first.Slots.First)
	require.InDelta(t, 80, first.Percent, 0.01)
	require.InDelta(t, 7, first.OperationsPerSecond, 0.01)
}

func TestProbeCountsTheReplicasOfAShardThatHasStoppedServing(t *testing.T) {
	snapshot := Snapshot{Status: api.ClusterStatus{Shards: make([]api.ShardStatus, 1)}, Load: api.LoadReport{UnreachableShards: []api.ShardID{0}}}
	for _, address := range []string{"a", "b", "c"} {
		snapshot.Status.Shards[0].Replicas = append(snapshot.Status.Shards[0].Replicas, api.NodeStatus{NodeIdentity: api.NodeIdentity{PeerAddress: address}})
	}
	snapshot.probeUnreachableShards(func([]string) health.Answers { return health.Answers{"a": {}} })
	require.Equal(t, 1, buildPageView("test", snapshot, time.Now()).UpNodeCount)
}

func TestOwnerColorsAreNotWarm(t *testing.T) {
	for id := range api.ShardID(testShardCount) {
		require.InDelta(t, 190, computeOwnerColor(id).Hue, 100)
	}
}

func TestProbeOverridesHeartbeats(t *testing.T) {
	for name, test := range map[string]struct {
		answers         health.Answers
		expectedHealth  string
		expectedLeader  string
		expectedUpCount int
	}{
		"leader and follower crashed": {health.Answers{"c": {Leader: "a"}}, "Not ready", "", 1},
		"both followers crashed":      {health.Answers{"a": {Leader: "a"}}, "Not ready", "a", 1},
		"new leader":                  {health.Answers{"b": {Leader: "b", Term: 1}, "c": {Leader: "b", Term: 1}}, "Ready, with warnings", "b", 2},
		"slow load report":            {health.Answers{"a": {Leader: "a"}, "b": {Leader: "a"}, "c": {Leader: "a"}}, "Ready, with warnings", "a", 3},
	} {
		shard := api.ShardStatus{IsServing: true, Leader: "a"}
		for _, address := range []string{"a", "b", "c"} {
			shard.Replicas = append(shard.Replicas, api.NodeStatus{NodeIdentity: api.NodeIdentity{PeerAddress: address, ClientAddress: address}})
		}
		snapshot := Snapshot{Status: api.ClusterStatus{IsReady: true, Shards: []api.ShardStatus{shard}}, Load: api.LoadReport{UnreachableShards: []api.ShardID{0}}}
		snapshot.probeUnreachableShards(func([]string) health.Answers { return test.answers })
		view := buildPageView("test", snapshot, time.Now())
		require.Equal(t, test.expectedHealth, view.Health.Text, name)
		require.Equal(t, test.expectedLeader, view.Shards[0].Leader, name)
		require.Equal(t, test.expectedUpCount, view.UpNodeCount, name)
	}
}

func buildLoadView(shardCount int, getRate func(id int) float64) *pageView {
	var snapshot Snapshot
	for id := range slot.Count {
		snapshot.Load.Slots = append(snapshot.Load.Slots, api.SlotLoad{
			Slot: slot.ID(id), Shard: api.ShardID(id * shardCount / slot.Count), Rates: api.Rates{OperationsPerSecond: getRate(id)},
		})
	}
	return buildPageView("test", snapshot, time.Now())
}

func TestBusiestRangesHaveSharesAndOneOwner(t *testing.T) {
	view := buildLoadView(2, func(id int) float64 {
		if id == 8186 {
			return 7000
		} else if id > 8186 && id <= 8196 {
			return 300
		}
		return 0
	})
	var rows []string
	for _, row := range view.BusiestRanges {
		rows = append(rows, fmt.Sprintf("%s %d %.0f%%", row.Slots, row.Shard, row.Percent))
	}
	require.Equal(t, []string{"8186 0 70%", "8187-8191 0 15%", "8192-8196 1 15%"}, rows)
	require.Greater(t, view.BusiestRanges[0].Level, view.BusiestRanges[1].Level)
}

func TestRangeIsHotByItsTotalLoad(t *testing.T) {
	for _, shardCount := range []int{1, 3, 16} {
		view := buildLoadView(shardCount, func(id int) float64 {
			switch {
			case id >= 300 && id < 500 && id%7 != 0:
				return 30
			case id >= 900 && id < 1000:
				return 20
			case id >= 2000 && id < 2200 && id%20 == 0:
				return 130
			}
			return 0.1
		})
		require.Equal(t, "300-499", view.BusiestRanges[0].Slots.String())
		require.Equal(t, "900-999", view.BusiestRanges[1].Slots.String(), "a range precedes the slots that are busier than each of its own")
		require.True(t, view.BusiestRanges[0].IsHot)
		require.False(t, view.HotSlots.Contains(2001), "a slot between hot slots is not hot")
		require.NotEmpty(t, view.LoadLevels[hotLevel].Path)
	}
}

func TestEvenLoadIsNotHot(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, view := range map[string]*pageView{
		"random keys":   buildLoadView(3, func(int) float64 { return float64(random.IntN(32)/31) * 100 }),
		"all slots":     buildLoadView(testShardCount, func(id int) float64 { return float64(60 + id%20) }),
		"light traffic": buildLoadView(testShardCount, func(id int) float64 { return float64(id%50/49) * 0.4 }),
		"1,024 keys":    buildLoadView(3, func(id int) float64 { return float64(id%16/15) * 100 }),
	} {
		require.False(t, view.BusiestRanges[0].IsHot, name)
		for _, level := range view.LoadLevels[2:] {
			require.Empty(t, level.Path, name)
		}
	}
}

func TestEndedMigrationsAreSelectedByEndTimeAndOutcome(t *testing.T) {
	var snapshot Snapshot
	addMigration := func(id int, state api.MigrationState, endSeconds int) {
		snapshot.Migrations = append(snapshot.Migrations, api.Migration{MigrationSpec: api.MigrationSpec{ID: api.Epoch(id)}, State: state, UpdatedAt: time.Unix(int64(endSeconds), 0)})
	}
	for id := 20; id > 2; id-- {
		addMigration(id, api.MigrationSucceeded, id)
	}
	addMigration(2, api.MigrationFailed, 2)
	addMigration(1, api.MigrationCancelled, 30)
	var rows []string
	for _, row := range buildPageView("test", snapshot, time.Now()).EndedMigrations {
		rows = append(rows, fmt.Sprint(row.ID, " ", row.Severity))
	}
	require.Equal(t, []string{"1 degraded", "20 healthy", "19 healthy", "18 healthy", "17 healthy", "16 healthy", "2 down"}, rows)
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

func TestPageShowsTheBusiestMachinesAndTheLossOfEachZone(t *testing.T) {
	snapshot := buildEventSnapshot()
	for index := range maxListedRows + 2 {
		snapshot.Status.Machines = append(snapshot.Status.Machines, api.MachineLoad{
			Machine: fmt.Sprint("db", index), Utilization: float64(index) / 10, Bottleneck: "cpu", CPU: api.ResourceLoad{Capacity: 1},
		})
	}
	snapshot.Status.ZoneLosses = []api.ZoneLoss{{Zone: "a", Utilization: 1.25, BusiestMachine: "db9"}}
	page := renderPage(t, newFixedHandler("game", snapshot), "/")
	require.Contains(t, page, "90% cpu")
	require.NotContains(t, page, `id="machine-db1"`)
	require.Contains(t, page, "2 more are in <code>slotkv machine list")
	require.Contains(t, page, "not tolerated: machine db9 would be at 125%")
}
