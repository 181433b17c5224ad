//go:build knownbugs

package knownbugs

// outagesAndLimits show statements of "Outages" and "Exceeded limits" in the README's known issues.
var outagesAndLimits = []knownBug{
	// Restarts and repairs.
	{script: "controller_election_voids_clean_stop"},
	{script: "trust_disks_misses_controllers_of_outdated_seed"},
	{script: "old_checkpoint_record_is_not_salvaged", dependsOnTiming: true},
	{script: "shared_disk_refuses_writes_after_deletes", dependsOnTiming: true},
	{script: "migration_fills_nearly_full_source", dependsOnTiming: true},

	// Migrations.
	{script: "limited_import_reconnects_after_source_failover", dependsOnTiming: true},
	{script: "paused_destination_counts_as_divergence", dependsOnTiming: true},

	// Routers.
	{script: "router_stop_fails_blocking_command", dependsOnTiming: true},
	{script: "router_limits_watched_keys"},
	{script: "time_fails_with_hung_shard", dependsOnTiming: true},
	{script: "catching_up_fails_medium_uploads", dependsOnTiming: true},
	{script: "router_restart_leaves_tls_connection"},
	{script: "revocation_of_all_users_fails_router_restart", dependsOnTiming: true},
	{script: "long_script_is_refused_at_failover", dependsOnTiming: true},

	// Degraded machines.
	{script: "slow_reads_are_unnoticed", dependsOnTiming: true},
	{script: "degraded_controller_is_unnoticed", dependsOnTiming: true},
	{script: "mild_fault_of_busy_leader_is_unnoticed", dependsOnTiming: true},
	{script: "slow_syncs_stop_migration", dependsOnTiming: true},

	// Backups.
	{script: "long_round_trip_fails_backup", dependsOnTiming: true},
	{script: "interrupted_restore_leaves_slots_fenced", dependsOnTiming: true},

	// Exceeded limits.
	{script: "commands_with_many_keys_exceed_router_memory", dependsOnTiming: true},
	{script: "script_garbage_exceeds_memory", dependsOnTiming: true},
	{script: "long_script_blocks_its_tag", dependsOnTiming: true},
	{script: "woken_clients_block_their_tag", dependsOnTiming: true},
}
