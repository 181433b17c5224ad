//go:build knownbugs

package knownbugs

type knownBug struct {
	// script is the name of a file in testdata, without ".py".
	script string
	// dependsOnTiming skips the test if no attempt shows the bug: it is a race, or its script measures time or memory.
	dependsOnTiming bool
}

var knownBugs = []knownBug{
	// Lost writes.
	{script: "large_result_is_lost_with_its_leader", dependsOnTiming: true},
	{script: "prune_deletes_backup_without_marker", dependsOnTiming: true},
	{script: "damaged_segment_stays_listed"},
	{script: "trusted_base_damages_next_backup"},
	{script: "restore_follows_wrong_clocks"},
	{script: "importer_counts_after_config_set", dependsOnTiming: true},
	{script: "isolated_survivor_serves_moved_slot", dependsOnTiming: true},
	{script: "two_isolated_survivors_lose_writes"},
	{script: "restored_marker_proves_old_disk"},
	{script: "required_watch_omits_other_keys"},
	{script: "former_directory_counts_after_trust_disks"},
	{script: "old_majority_serves_after_force_recovery", dependsOnTiming: true},
	// TestRequiredWatchPreventsLostUpdates expects the failures of droppedWatchScripts.

	// Wrong answers.
	{script: "resent_watched_transaction_gets_null"},
	{script: "routed_pipeline_reorders_slots", dependsOnTiming: true},
	{script: "resent_flush_hides_moved_slot"},
	{script: "ioredis_reorders_pipeline_after_kill", dependsOnTiming: true},
	{script: "replies_differ_from_valkey"},
	{script: "direct_subscriber_misses_messages_at_cutover"},
	{script: "read_overtakes_write_after_cutover", dependsOnTiming: true},
	{script: "read_overtakes_write_at_leader_stop", dependsOnTiming: true},
	{script: "abandoned_watch_reorders_pipeline", dependsOnTiming: true},
	{script: "paused_pipeline_overtakes_throttled_write", dependsOnTiming: true},
	{script: "phpredis_reads_unknown_outcome_as_result", dependsOnTiming: true},
	{script: "lock_reply_passes_invalidation", dependsOnTiming: true},

	// Outages.
	{script: "concurrent_large_reads_starve_each_other", dependsOnTiming: true},
	{script: "phpredis_once_fails_after_cutover", dependsOnTiming: true},
	{script: "once_waits_for_another_shard", dependsOnTiming: true},
	{script: "reboot_beside_dead_machine_stops_shard"},
	{script: "restored_controllers_elect_no_leader"},
	{script: "first_shard_waits_for_dead_node", dependsOnTiming: true},
	{script: "degradation_beside_dead_peer_is_unnoticed"},
	{script: "stuck_move_blocks_repair_on_its_machine", dependsOnTiming: true},
	{script: "damaged_manifest_is_not_salvaged", dependsOnTiming: true},
	{script: "key_range_damaged_everywhere_stops_shard", dependsOnTiming: true},
	{script: "second_lost_disk_stops_shard"},
	{script: "leaderless_shard_blocks_shard_add", dependsOnTiming: true},
	{script: "prune_fails_without_inodes"},
	{script: "upgrade_of_all_replicas_waits_for_comparison", dependsOnTiming: true},
	{script: "node_redis_hangs_after_long_stall", dependsOnTiming: true},
	{script: "transaction_in_mixed_pipeline_fails", dependsOnTiming: true},
	{script: "request_waits_for_stalled_disk", dependsOnTiming: true},
	{script: "slow_command_under_watch_times_out", dependsOnTiming: true},
	{script: "abandoned_watch_refuses_commands", dependsOnTiming: true},
	{script: "redis_py_pipeline_over_many_slots_is_refused", dependsOnTiming: true},
	{script: "long_go_redis_pipeline_is_refused", dependsOnTiming: true},

	// Exceeded limits.
	{script: "long_members_exceed_memory", dependsOnTiming: true},
	{script: "expired_fields_block_tag_in_long_script", dependsOnTiming: true},
	{script: "starved_leader_delays_refusals", dependsOnTiming: true},
	{script: "cutover_on_starved_source", dependsOnTiming: true},
	{script: "scattered_load_slows_sorted_set", dependsOnTiming: true},
	{script: "move_without_spare_cpu_delays_routed_writes", dependsOnTiming: true},
}

// libraryFaults show on a Valkey cluster too. docs/clients.md lists them with their remedies.
var libraryFaults = []knownBug{
	{script: "go_redis_watch_skips_callback"},
	{script: "tag_scan_on_former_owner_is_empty"},
	{script: "abandoned_pop_takes_element"},
	{script: "phpredis_hides_errors"},
	{script: "replica_reads_reorder_pipeline", dependsOnTiming: true},
	{script: "node_redis_resends_transaction_last", dependsOnTiming: true},
	{script: "redis_py_threads_reorder_pipeline", dependsOnTiming: true},
	{script: "redis_py_watch_stalls_after_cutover", dependsOnTiming: true},
	{script: "two_redirects_crash_phpredis", dependsOnTiming: true},
	{script: "redis_py_asks_dead_node_for_keys"},
	{script: "node_redis_stays_on_failed_node", dependsOnTiming: true},
	{script: "redis_py_transactions_stay_on_paused_leader"},
	{script: "node_redis_fails_commands_at_handover", dependsOnTiming: true},
}
