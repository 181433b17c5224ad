package statuspage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// The limits of the page's tables, which the CLI shows in full.
const (
	maxListedShards   = 8
	maxListedKeys     = 8
	maxEndedRows      = 3
	maxListedWarnings = 6
	maxKeyLength      = 64
)

// health is also a CSS class. Each value but healthy has a symbol besides its color.
type health string

const (
	healthy  health = "healthy"
	degraded health = "degraded"
	down     health = "down"
)

type shardView struct {
	api.ShardStatus
	Health health
	// Detail explains Health, and Nodes lists the replicas.
	Detail, Nodes string
	// LoadPercent is relative to the busiest shard.
	LoadPercent int
	Hue         int
	Path        string
	Labels      []point
}

type migrationView struct {
	api.Migration
	SlotCount, Percent int
	BytesPerSecond     int64
}

type pageView struct {
	ClusterName string
	Time        time.Time
	IsPaused    bool
	Status      api.ClusterStatus
	Total       api.ShardLoad
	// Alerts are the problems and warnings; OmittedAlertCount more exist.
	Alerts            []string
	OmittedAlertCount int

	ServingCount, NodeCount, UpNodeCount int

	Shards, ListedShards []shardView
	Migrations           []migrationView
	Keys                 []api.KeyLoad

	Bands                           []bandLabel
	LoadLevels                      []loadLevel
	AllPath, BorderPath, MovingPath string
}

func buildPageView(clusterName string, snapshot Snapshot, now time.Time) *pageView {
	view := &pageView{
		ClusterName: clusterName, Time: now, Status: snapshot.Status,
		Bands: listBandLabels(), LoadLevels: buildLoadLevels(snapshot.Load.Slots),
		AllPath: buildFillPath(slot.NewFullSet()), BorderPath: buildBorderPath(snapshot.Status.Shards),
	}
	alerts := slices.Concat(snapshot.Problems, snapshot.Status.Warnings)
	if unreachable := snapshot.Load.UnreachableShards; len(unreachable) > 0 {
		alerts = append(alerts, fmt.Sprintf("The load map lacks these shards, which did not answer: %s.", strings.Trim(fmt.Sprint(unreachable), "[]")))
	}
	view.Alerts, view.OmittedAlertCount = takeFirst(alerts, maxListedWarnings), max(len(alerts)-maxListedWarnings, 0)
	for _, key := range takeFirst(snapshot.Load.Keys, maxListedKeys) {
		key.Key = formatKey(key.Key)
		view.Keys = append(view.Keys, key)
	}
	view.addShards(snapshot.Status.Shards)
	view.addMigrations(snapshot.Migrations)
	return view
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
	for _, shard := range shards {
		highestRate = max(highestRate, shard.Load.OperationsPerSecond)
	}
	for _, shard := range shards {
		view := shardView{
			ShardStatus: shard, LoadPercent: int(100 * shard.Load.OperationsPerSecond / highestRate),
			Hue: computeHue(shard.ID), Path: buildFillPath(shard.Slots), Labels: locateLabels(shard),
		}
		view.Health, view.Detail = assessHealth(shard)
		for _, node := range shard.Replicas {
			view.Nodes += fmt.Sprintf("\n%s %s", node.ClientAddress, node.Role)
			if v.NodeCount++; node.IsDown {
				view.Nodes += ", down"
			} else {
				v.UpNodeCount++
			}
		}
		if shard.IsServing {
			v.ServingCount++
		}
		v.Total.Add(shard.Load.Rates, 1)
		v.Total.StoredBytes += shard.Load.StoredBytes
		v.Shards = append(v.Shards, view)
	}
	severity := map[health]int{down: 2, degraded: 1}
	v.ListedShards = takeFirst(slices.SortedStableFunc(slices.Values(v.Shards), func(first, second shardView) int {
		return cmp.Or(severity[second.Health]-severity[first.Health], cmp.Compare(second.Load.OperationsPerSecond, first.Load.OperationsPerSecond))
	}), maxListedShards)
}

func assessHealth(shard api.ShardStatus) (state health, detail string) {
	voterCount := 0
	for _, node := range shard.Replicas {
		if !node.IsDown && (node.Role == api.RoleLeader || node.Role == api.RoleFollower) {
			voterCount++
		}
	}
	switch {
	case !shard.IsServing:
		return down, "not serving"
	case voterCount < api.ReplicaCount:
		return degraded, fmt.Sprintf("%d of %d voters", voterCount, api.ReplicaCount)
	case shard.IsDraining:
		return healthy, "draining"
	}
	return healthy, "healthy"
}

// addMigrations lists the running migrations, and then the newest that ended.
func (v *pageView) addMigrations(migrations []api.Migration) {
	var moving slot.Set
	var ended []migrationView
	for _, migration := range migrations {
		progress := migration.Progress
		view := migrationView{Migration: migration, SlotCount: migration.Slots.Len(), Percent: 100, BytesPerSecond: int64(progress.BytesPerSecond)}
		if migration.State.IsTerminal() {
			ended = append(ended, view)
			continue
		}
		if migration.State == api.MigrationConnecting || migration.State == api.MigrationSnapshotting {
			view.Percent = int(min(100*progress.SnapshotBytes/max(progress.EstimatedBytes, 1), 99))
		}
		v.Migrations, moving = append(v.Migrations, view), moving.Union(migration.Slots)
	}
	v.Migrations, v.MovingPath = append(v.Migrations, takeFirst(ended, maxEndedRows)...), buildFillPath(moving)
}
