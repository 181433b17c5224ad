package monitoring

import (
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// AddControllerRole adds whether this controller leads. Only the leader adds the
// cluster's metrics, so that a query over all controllers counts each once.
func (s *MetricSet) AddControllerRole(isLeader bool) {
	s.addFlag("controller_is_leader", "1 if this controller leads.", isLeader)
}

// AddCluster adds the metrics of the cluster, its shards and its nodes.
func (s *MetricSet) AddCluster(status api.ClusterStatus) {
	s.addFlag("cluster_is_ready", "1 if every shard is serving and no slot is fenced.", status.ServesAllSlots())
	s.addGauge("cluster_epoch", "The highest migration epoch.", float64(status.Epoch))
	s.addGauge("cluster_spares", "Nodes without a shard.", float64(len(status.Spares)))
	s.addGauge("cluster_warnings", "Warnings in slotkv status.", float64(len(status.Warnings)))
	if !status.LastBackupAt.IsZero() {
		s.addGauge("last_backup_timestamp_seconds", "The Unix time at which the last backup completed.", float64(status.LastBackupAt.Unix()))
	}
	for name, ratio := range map[string]float64{"load": status.Imbalance.Load, "bytes": status.Imbalance.Bytes, "slots": status.Imbalance.Slots} {
		s.addGauge("cluster_imbalance_ratio", "The largest shard's value over the mean.", ratio, "metric", name)
	}
	s.addCapacity(status)
	for _, shard := range status.Shards {
		id := fmt.Sprint(shard.ID)
		s.addFlag("shard_is_serving", "1 if a leader serves the shard.", shard.IsServing, "shard", id)
		s.addGauge("shard_slots", "Slots that the map assigns to the shard.", float64(shard.SlotCount), "shard", id)
		s.addGauge("shard_fenced_slots", "Slots that an incomplete restore or import has fenced.", float64(shard.FencedSlots.Len()), "shard", id)
		s.addGauge("shard_stored_bytes", "The shard's estimated size.", float64(shard.Load.StoredBytes), "shard", id)
		s.addGauge("shard_operations_per_second", "The shard's recent operation rate.", shard.Load.OperationsPerSecond, "shard", id)
		for _, node := range shard.Replicas {
			s.addFlag("node_is_up", "1 if the node sends heartbeats.", !node.IsDown, "shard", id, "node", node.PeerAddress)
			s.addFlag("node_is_disk_full", "1 if the node's disk is below its reserve.", node.IsDiskFull, "shard", id, "node", node.PeerAddress)
			s.addFlag("node_is_degraded", "1 if the replica is clearly slower than its peers.", node.Degradation != "", "shard", id, "node", node.PeerAddress)
			s.addGauge("node_disk_free_bytes", "Free space on the node's disk.", float64(node.DiskFreeBytes), "shard", id, "node", node.PeerAddress)
		}
	}
}

func (s *MetricSet) addCapacity(status api.ClusterStatus) {
	for _, machine := range status.Machines {
		s.addGauge("machine_leaders", "Shards that the machine leads.", float64(machine.LeaderCount), "machine", machine.Machine, "zone", machine.Zone)
		s.addGauge("machine_utilization_ratio", "Demand over capacity of the machine's busiest resource.", machine.Utilization, "machine", machine.Machine, "zone", machine.Zone)
		for resource, load := range map[string]api.ResourceLoad{"cpu": machine.CPU, "link": machine.Link, "disk": machine.Disk} {
			labels := []string{"machine", machine.Machine, "zone", machine.Zone, "resource", resource}
			s.addGauge("machine_demand", "What the machine's replicas need, in cores or bytes a second.", load.Demand, labels...)
			if load.Capacity > 0 {
				s.addGauge("machine_capacity", "What the machine delivers, in cores or bytes a second, if a limit is known.", load.Capacity, labels...)
			}
		}
	}
	for _, loss := range status.ZoneLosses {
		s.addFlag("zone_loss_is_tolerated", "1 if the other zones could serve all shards at the present load.", loss.IsTolerated, "zone", loss.Zone)
		s.addGauge("zone_loss_utilization_ratio", "The predicted utilization of the busiest machine without the zone.", loss.Utilization, "zone", loss.Zone)
	}
}

var migrationStates = []api.MigrationState{
	api.MigrationConnecting, api.MigrationSnapshotting, api.MigrationReplicating, api.MigrationPrepared, api.MigrationPaused,
	api.MigrationHandedOff, api.MigrationSucceeded, api.MigrationFailed, api.MigrationCancelled,
}

// recentMigrationAge is how long an ended migration counts as recent.
const recentMigrationAge = 10 * time.Minute

// AddMigrations adds a series for each running migration. A cutover usually falls
// between two scrapes, so pauses and outcomes cover recent migrations too.
func (s *MetricSet) AddMigrations(migrations []api.Migration, now time.Time) {
	counts, longestPause, slowestRequest := map[api.MigrationState]int{}, time.Duration(0), time.Duration(0)
	for _, migration := range migrations {
		if !migration.State.IsTerminal() {
			s.addRunningMigration(migration, now)
		} else if now.Sub(migration.UpdatedAt) > recentMigrationAge {
			continue
		}
		counts[migration.State]++
		longestPause = max(longestPause, time.Duration(migration.Progress.PauseMicros)*time.Microsecond)
		slowestRequest = max(slowestRequest, time.Duration(migration.Progress.SlowestRequestMicros)*time.Microsecond)
	}
	for _, state := range migrationStates {
		s.addGauge("migrations", "Migrations by phase; ended ones count for 10 minutes.", float64(counts[state]), "phase", string(state))
	}
	s.addGauge("migration_longest_pause_seconds", "The longest hold of writes by a migration in the last 10 minutes.", longestPause.Seconds())
	s.addGauge("migration_slowest_request_seconds", "The slowest request on the slots of a migration in the last 10 minutes.", slowestRequest.Seconds())
}

func (s *MetricSet) addRunningMigration(migration api.Migration, now time.Time) {
	labels := []string{"migration", fmt.Sprint(migration.ID), "source", fmt.Sprint(migration.Source), "destination", fmt.Sprint(migration.Destination)}
	progress := migration.Progress
	s.addGauge("migration_phase", "1 for the migration's current phase.", 1, append([]string{"phase", string(migration.State)}, labels...)...)
	s.addGauge("migration_age_seconds", "Time since the migration was admitted.", now.Sub(migration.CreatedAt).Seconds(), labels...)
	s.addGauge("migration_estimated_bytes", "The estimated size of the moving slots.", float64(progress.EstimatedBytes), labels...)
	s.addGauge("migration_copied_bytes", "The part of the estimated size that has reached the destination.", float64(migration.GetMovedBytes()), labels...)
	s.addGauge("migration_remaining_seconds", "The estimated time until the cutover, or 0 if it is unknown.", progress.RemainingSeconds, labels...)
	s.addGauge("migration_lag_bytes", "Changes that the destination lacks.", float64(progress.LagBytes), labels...)
	s.addGauge("migration_writes_per_second", "The write rate of the moving slots.", progress.WritesPerSecond, labels...)
	s.addGauge("migration_applies_per_second", "The destination's apply rate.", progress.AppliesPerSecond, labels...)
	s.addGauge("migration_throttle_per_second", "The admitted write rate, or 0 without a throttle.", progress.ThrottlePerSecond, labels...)
}
