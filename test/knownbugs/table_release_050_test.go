//go:build knownbugs

package knownbugs

// bugsSinceRelease050 were shown on release 0.5.0 or later. The docstring of each script has its promise and cause.
var bugsSinceRelease050 = []knownBug{
	// Wrong answers.
	{script: "migration_reverts_script_flush"},
	{script: "cutover_lets_command_pass_blocked_pop"},
	{script: "restart_ends_pop_blocked_on_other_type"},
	{script: "fenced_group_read_creates_consumer"},
	{script: "evalsha_misses_script_after_move"},
	{script: "script_load_misses_added_shard"},
	{script: "evalsha_transaction_exceeds_size_limit"},
	{script: "evalsha_exceeds_router_memory"},
	{script: "load_omits_streamed_replies"},
	{script: "periodic_load_starts_no_plan"},

	// Crashes and hangs.
	{script: "capped_list_stalls_restore"},
	{script: "drain_never_moves_faulty_replica"},
	{script: "drain_waits_for_dead_standby"},
	{script: "restarted_standby_never_joins"},
	{script: "new_shard_with_dead_node_is_never_repaired"},

	// Outages.
	{script: "restart_after_clean_reboot_stops_shard"},
	{script: "crash_after_clean_stop_stops_shard"},
	{script: "reboot_after_controller_failover_stops_shard"},
	{script: "router_refuses_pipelined_transactions"},
	{script: "long_command_ends_its_pipeline"},
	{script: "first_scan_after_load_is_refused"},
	{script: "outage_refuses_pipeline_on_healthy_shard"},
	{script: "publish_is_refused_behind_failed_shard"},
	{script: "outage_timeouts_add_up_in_long_pipeline"},
	{script: "supervisor_misses_exit_of_router"},
	{script: "cluster_down_leaves_replaced_router"},
	{script: "fragmented_map_times_out_keyspace_commands"},
	{script: "backup_fails_with_long_round_trip"},
	{script: "full_location_costs_backup_its_cut"},
	{script: "repairs_fill_shared_disk"},
	{script: "topology_machine_cannot_return_to_0_4"},
	{script: "exchanged_client_addresses_stop_shard"},
	{script: "overload_collapses_starved_shards", dependsOnTiming: true},

	// Other broken promises.
	{script: "transaction_refuses_unlisted_commands"},
	{script: "router_limits_watched_keys"},
	{script: "replay_exceeds_memory"},
	{script: "restart_changes_base_interval"},
	{script: "balancing_leaves_repair_without_spare"},
	{script: "resumed_plan_ends_repair_delay_after_outage"},
	{script: "bench_hides_abandoned_transactions"},
	{script: "top_omits_key_under_once"},
	{script: "overload_causes_handovers", dependsOnTiming: true},
}
