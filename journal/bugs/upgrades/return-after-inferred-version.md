# A replica panicked on its return to 0.1.0, although its shard had not switched

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** An upgraded replica was down while the last one was upgraded and slots moved to the shard. With 0.1.0 it then panicked at a staged entry.

**Cause.** The group inferred version 2 from reports of the new binary. Nothing commits that version, so nothing kept the old binary out.

**Fix.** Version 2 is inferred only if a member has really run 0.2.0. Cost: a group from 0.1.0 keeps version 1 until all members answer with the new release. A
node that went from 0.1.0 through 0.3.0 to 0.4.0 without a switch looks like one from 0.2.0.

**Test.** `TestStoppedMemberMayReturnToTheFirstRelease` (removed in 89e9f385). `TestVersionWaitsForAReplacementThatHasNotJoined` had pinned the wrong inference.
