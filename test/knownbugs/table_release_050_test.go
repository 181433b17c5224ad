//go:build knownbugs

package knownbugs

// bugsSinceRelease050 were shown on release 0.5.0 or later. The docstring of each script has its promise and cause.
var bugsSinceRelease050 = []knownBug{
	// Wrong answers.
	{script: "once_applies_after_its_ttl"},
	{script: "command_passes_pop_on_several_slots"},
	{script: "push_passes_waits_of_another_router"},

	// Outages.
	{script: "jitter_limits_backlog_after_burst", dependsOnTiming: true},

	// Other broken promises.
	{script: "transaction_refuses_unlisted_commands"},
	{script: "undo_of_tag_with_many_keys_is_refused"},
	{script: "undo_of_tag_grown_during_check_is_refused", dependsOnTiming: true},
}
