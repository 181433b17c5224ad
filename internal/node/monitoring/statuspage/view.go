package statuspage

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/controller/rebalance"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// The limits of the page's lists, which the CLI shows in full.
const (
	maxListedRows = 8
	maxEndedRows  = 5
	maxKeyLength  = 64
)

// severity is also a CSS class. Each value but healthy has a symbol besides its color.
type severity string

const (
	healthy  severity = "healthy"
	degraded severity = "degraded"
	down     severity = "down"
)

// condition is a text with the severity that styles it.
type condition struct {
	Severity severity
	Text     string
}

type shardView struct {
	api.ShardStatus
	Health condition
	// OtherReplicas excludes a serving leader.
	OtherReplicas []condition
	// LoadPercent is relative to the busiest shard.
	LoadPercent int
	Color       ownerColor
	Path        string
	Labels      []point
}

type migrationView struct {
	api.Migration
	Severity       severity
	Percent        int
	BytesPerSecond int64
	Duration       time.Duration
}

type pageView struct {
	ClusterName string
	Time        time.Time
	IsPaused    bool
	Status      api.ClusterStatus
	Health      condition
	// Total and LoadImbalance cover the serving shards.
	Total         api.ShardLoad
	LoadImbalance float64
	// Alerts and CollapsedAlerts are in descending order of severity.
	Alerts, CollapsedAlerts        []alert
	ProcessEvents, MigrationEvents eventList
	LacksLeader                    bool

	ServingCount, NodeCount, UpNodeCount, UpSpareCount, UpControllerCount int

	Shards, ListedShards                                       []shardView
	RunningMigrations, EndedMigrations                         []migrationView
	BusiestRanges                                              []busyRange
	Keys                                                       []api.KeyLoad
	HotSlots                                                   slot.Set
	OmittedHotRangeCount, OmittedUnhealthyCount                int
	OmittedKeyCount, OmittedMigrationCount, OmittedRouterCount int
	Routers                                                    []api.RouterReport
	Machines                                                   []api.MachineLoad
	OmittedMachineCount                                        int
	HotPercent                                                 float64

	Bands                                        []bandLabel
	LoadLevels                                   []loadLevel
	AllPath, BorderPath, MovingPath, UnknownPath string
}

func buildPageView(clusterName string, snapshot Snapshot, now time.Time) *pageView {
	loads := indexSlotLoads(snapshot.Load.Slots)
	snapshot.Load.KeepBusiest(0)
	view := &pageView{
		ClusterName: clusterName, Time: now, Status: snapshot.Status, LacksLeader: snapshot.LacksLeader, Bands: listBandLabels(),
		AllPath: buildFillPath(slot.NewFullSet()), BorderPath: buildBorderPath(snapshot.Status.Shards),
	}
	view.addBusiestRanges(loads, snapshot.Load.Slots)
	view.LoadLevels = loads.buildLevels(view.HotSlots)
	var unknownSlots slot.Set
	for _, shard := range snapshot.Status.Shards {
		if slices.Contains(snapshot.Load.UnreachableShards, shard.ID) {
			unknownSlots = unknownSlots.Union(shard.Slots)
		}
	}
	view.UnknownPath = buildFillPath(unknownSlots)
	for _, key := range takeFirst(snapshot.Load.Keys, maxListedRows) {
		key.Key = formatKey(key.Key)
		view.Keys = append(view.Keys, key)
	}
	view.OmittedKeyCount = len(snapshot.Load.Keys) - len(view.Keys)
	view.Routers = takeFirst(snapshot.Status.Routers, maxListedRows)
	view.OmittedRouterCount = len(snapshot.Status.Routers) - len(view.Routers)
	machines := snapshot.Status.ListBusiestMachines()
	view.Machines = takeFirst(machines, maxListedRows)
	view.OmittedMachineCount = len(machines) - len(view.Machines)
	view.addShards(snapshot.Status.Shards)
	view.countProcesses(snapshot.Status)
	view.addAlerts(snapshot)
	view.addEvents(snapshot.Events)
	view.addMigrations(snapshot.Migrations)
	return view
}

func (v *pageView) countProcesses(status api.ClusterStatus) {
	for _, spare := range status.Spares {
		if isAnswering(spare) {
			v.UpSpareCount++
		}
	}
	for _, controller := range status.Controllers {
		if !controller.IsDown {
			v.UpControllerCount++
		}
	}
}

func takeFirst[Element any](elements []Element, count int) []Element {
	return elements[:min(len(elements), count)]
}

// formatKey escapes the characters of a key that are not printable.
func formatKey(key string) string {
	quoted := fmt.Sprintf("%.*q", maxKeyLength, key)
	if len([]rune(key)) > maxKeyLength {
		return quoted[1:len(quoted)-1] + "…"
	}
	return quoted[1 : len(quoted)-1]
}

func (v *pageView) addShards(shards []api.ShardStatus) {
	highestRate := 1.0
	var rates []api.Rates
	for _, shard := range shards {
		if !shard.IsServing {
			continue
		}
		highestRate = max(highestRate, shard.Load.GetLoad())
		v.ServingCount++
		v.Total.Add(shard.Load.Rates, 1)
		if v.Total.StoredBytes += shard.Load.StoredBytes; !shard.IsDraining {
			rates = append(rates, shard.Load.Rates)
		}
	}
	v.LoadImbalance = rebalance.ComputeImbalance(api.ListComparableLoads(rates))
	for _, shard := range shards {
		view := shardView{
			ShardStatus: shard, Health: assessShard(shard), Color: computeOwnerColor(shard.ID), Path: buildFillPath(shard.Slots), Labels: locateLabels(shard),
		}
		if shard.IsServing {
			view.LoadPercent = int(100 * shard.Load.GetLoad() / highestRate)
		}
		for _, node := range shard.Replicas {
			if v.NodeCount++; isAnswering(node) {
				v.UpNodeCount++
			}
			if !shard.IsServing || node.ClientAddress != shard.Leader {
				view.OtherReplicas = append(view.OtherReplicas, assessReplica(node))
			}
		}
		v.Shards = append(v.Shards, view)
	}
	ranks := map[severity]int{down: 2, degraded: 1}
	unhealthy := slices.DeleteFunc(slices.Clone(v.Shards), func(shard shardView) bool { return shard.Health.Severity == healthy })
	v.OmittedUnhealthyCount = max(len(unhealthy)-maxListedRows, 0)
	v.ListedShards = takeFirst(slices.SortedStableFunc(slices.Values(v.Shards), func(first, second shardView) int {
		return cmp.Or(ranks[second.Health.Severity]-ranks[first.Health.Severity], cmp.Compare(second.Load.GetLoad(), first.Load.GetLoad()))
	}), maxListedRows)
}

func isAnswering(node api.NodeStatus) bool { return !node.IsDown && !node.IsUnresponsive }

func assessReplica(node api.NodeStatus) condition {
	switch {
	case node.IsDown:
		return condition{down, node.ClientAddress + " (down)"}
	case node.IsUnresponsive:
		return condition{down, node.ClientAddress + " (unresponsive)"}
	case node.IsDiskFull:
		return condition{degraded, node.ClientAddress + " (disk full)"}
	case node.DataFault != "":
		return condition{degraded, node.ClientAddress + " (" + node.DataFault + ")"}
	case node.Degradation != "":
		return condition{degraded, node.ClientAddress + " (" + api.DescribeDegradation(node.Degradation) + ")"}
	case node.Role == api.RoleLearner || node.Role == api.RoleRetiring:
		return condition{degraded, fmt.Sprintf("%s (%s)", node.ClientAddress, node.Role)}
	}
	return condition{Text: node.ClientAddress}
}

func assessShard(shard api.ShardStatus) condition {
	voterCount := 0
	for _, node := range shard.Replicas {
		if isAnswering(node) && (node.Role == api.RoleLeader || node.Role == api.RoleFollower) {
			voterCount++
		}
	}
	switch {
	case !shard.IsServing:
		return condition{down, "not serving"}
	case !shard.FencedSlots.IsEmpty():
		return condition{down, fmt.Sprintf("%d slots fenced", shard.FencedSlots.Len())}
	case voterCount < api.ReplicaCount:
		return condition{degraded, fmt.Sprintf("%d of %d voters", voterCount, api.ReplicaCount)}
	case slices.ContainsFunc(shard.Replicas, func(node api.NodeStatus) bool { return node.IsDiskFull }):
		return condition{degraded, "disk full"}
	case slices.ContainsFunc(shard.Replicas, func(node api.NodeStatus) bool { return node.DataFault != "" }):
		return condition{degraded, "a replica lacks data"}
	case slices.ContainsFunc(shard.Replicas, func(node api.NodeStatus) bool { return node.Degradation != "" }):
		return condition{degraded, "a replica is slow"}
	case shard.IsDraining:
		return condition{healthy, "draining"}
	}
	return condition{healthy, "healthy"}
}

var migrationSeverities = map[api.MigrationState]severity{api.MigrationSucceeded: healthy, api.MigrationCancelled: degraded, api.MigrationFailed: down}

// addMigrations keeps the last maxEndedRows to end in each state, so that successes do not displace a failure.
func (v *pageView) addMigrations(migrations []api.Migration) {
	var moving slot.Set
	for _, migration := range migrations {
		if !migration.IsActive() {
			continue
		}
		progress := migration.Progress
		view := migrationView{Migration: migration, Percent: int(100 * migration.GetFraction()), BytesPerSecond: int64(progress.BytesPerSecond)}
		v.RunningMigrations, moving = append(v.RunningMigrations, view), moving.Union(migration.Slots)
	}
	v.MovingPath = buildFillPath(moving)

	ended := slices.DeleteFunc(slices.Clone(migrations), api.Migration.IsActive)
	slices.SortStableFunc(ended, func(first, second api.Migration) int { return second.UpdatedAt.Compare(first.UpdatedAt) })
	rowCounts := map[api.MigrationState]int{}
	for _, migration := range ended {
		if rowCounts[migration.State]++; rowCounts[migration.State] <= maxEndedRows {
			v.EndedMigrations = append(v.EndedMigrations, migrationView{
				Migration: migration, Severity: migrationSeverities[migration.State], Duration: migration.UpdatedAt.Sub(migration.CreatedAt).Round(time.Millisecond),
			})
		}
	}
	v.OmittedMigrationCount = len(ended) - len(v.EndedMigrations)
}
