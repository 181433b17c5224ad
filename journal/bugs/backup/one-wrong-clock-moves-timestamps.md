# One wrong clock moved the commit timestamps into the future

**Found by** an independent test of the design's assumptions, on real processes.

**How it showed.** Restores succeeded without a day's writes, and the pruner deleted the archive. It took a cold start with one wrong clock, or one step or restart beside a dead machine.

**Cause.** The physical clock started at the unchecked wall clock, and kept it at a tie or without an answer. Two processes of one machine also had two votes.

**Fix.** Each machine has one vote, and a tie decides nothing. A clock starts unconfirmed. It then takes the time of a confirmed peer, or continues from the last stored timestamp, prunes nothing,
and records [inexact times](restore-of-inexact-time.md).

**Cost.** A leader whose clock is unconfirmed starts up to 500 ms later. If two restarted replicas differ by over 100 ms and no third machine answers, their times are inexact until one does.

**Test.** `TestOneMachineWithAWrongClockBesideADeadOneReachesNoTimestamp`, `TestNodeThatRestartsWithAWrongClockTakesTheConfirmedTimeOfItsOnlyPeer` and
`TestUnconfirmedLeaderServesPrunesNothingAndRecordsInexactTimes` in `test/archive`; `TestAgreedTimeMovesOnlyAsFarAsAMajorityOfTheListedMachinesRequires`.
