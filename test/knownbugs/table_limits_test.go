//go:build knownbugs

package knownbugs

// limitsOfFixes are the cases that the fix of a lost write, a wrong answer or a weakness of security does not cover.
var limitsOfFixes = []knownBug{
	// Lost or repeated writes.
	{script: "forced_survivor_lacks_required_watch"},
	{script: "tag_restore_omits_required_watch"},
	{script: "resend_after_router_death_applies_twice", dependsOnTiming: true},
	{script: "long_write_is_resent_after_timeout", dependsOnTiming: true},
	{script: "timed_out_write_reverts_newer_one"},
	{script: "reply_is_late_after_link_slows", dependsOnTiming: true},
	{script: "half_size_replies_escape_limit_of_slow_link", dependsOnTiming: true},
	{script: "caught_up_upload_applies_twice", dependsOnTiming: true},
	{script: "short_stall_makes_upload_late", dependsOnTiming: true},
	{script: "many_routers_delay_large_replies", dependsOnTiming: true},
	{script: "result_above_client_memory_is_lost", dependsOnTiming: true},
	{script: "forced_controller_lacks_added_shard"},
	{script: "slot_keeps_two_owners_from_0_3", dependsOnTiming: true},
	{script: "accepted_torn_log_loses_write", dependsOnTiming: true},
	{script: "trusted_copy_loses_write", dependsOnTiming: true},
	{script: "two_old_disks_lose_write", dependsOnTiming: true},
	{script: "long_archive_outage_leaves_gap", dependsOnTiming: true},
	{script: "forced_recovery_leaves_archive_gap"},
	{script: "restart_of_log_holder_leaves_archive_gap", dependsOnTiming: true},
	{script: "release_does_not_name_last_writes"},
	{script: "import_misses_unused_script"},
	{script: "keys_expire_after_failed_finish", dependsOnTiming: true},

	// Wrong answers.
	{script: "failover_after_push_reorders_blocked_clients", dependsOnTiming: true},
	{script: "refilled_key_inverts_pop_on_several_slots"},
	{script: "failed_watch_fails_next_transaction"},
	{script: "flushed_script_runs_on_added_shard"},
	{script: "only_store_serves_unverified", dependsOnTiming: true},
	{script: "stop_without_controllers_appears_as_crash"},

	// Security.
	{script: "stored_data_is_unencrypted"},
	{script: "replaced_certificate_stays_valid", dependsOnTiming: true},
	{script: "role_restricts_no_keys", dependsOnTiming: true},
	{script: "connection_flood_refuses_new_client", dependsOnTiming: true},
	{script: "read_only_user_adds_false_router", dependsOnTiming: true},
}
