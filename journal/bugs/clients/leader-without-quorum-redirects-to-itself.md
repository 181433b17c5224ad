# A leader without a quorum answered MOVED to itself

**Found by** an earlier [check of directed faults](../../directed-fault-check.md).

**Cause.** Until it steps down, its map names no other leader. A restarted former leader did the same while it opened its replica.

**Fix.** The first answers `UNAVAILABLE` after the hold, and the second names another replica. Cost: a client sees that error where it used to resend by itself. A `MOVED` still names its sender after a cutover or a handover that outlasts the hold.

**Test.** `TestLeaderWithoutQuorumConfirmsNothing` and `TestStartingNodeServesNoEmptyMap` in `internal/server`.
