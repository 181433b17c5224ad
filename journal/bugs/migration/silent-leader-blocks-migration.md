# `slotkv migrate` hung while a leader could not reach the controllers

**Found by** an earlier test, and listed as a known issue.

**How it showed.** A migration from that shard had not ended after 90 s.

**Cause.** The end of a migration, the status and repairs all depend on what the leader reports, and nothing ended its leadership.

**Fix.** After 6 s of silence, the controllers transfer the leadership to a follower whose heartbeats name that leader. A follower relays the request.
Cost: one planned change of leader. The former leader then counts as down, and is replaced after `--repair-delay`. A shard none of whose replicas reaches a controller still waits.

**Test.** `TestLeaderThatCannotReachTheControllersYields`.
