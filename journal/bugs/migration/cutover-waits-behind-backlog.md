# A cutover paused writes for a second on an overloaded source

**Found by** an independent test of load and overload: 5 of 17 cutovers on a starved source paused for 534 to 995 ms, against a bound of 500.

**Cause.** `Handoff` has no timeout, and commits behind up to 4 MiB of other writes. A starved shard needs a second for those. On an overloaded destination, the same backlog
made each round so slow that a migration between two such shards did not end within 90 s.

**Fix.** During a migration, both leaders, [once their backlog has been full](cold-migration-refuses-writes.md), limit it to what they commit in 50 ms, or [a little more than a commit without a backlog takes](burst-limits-backlog-for-whole-migration.md). The hold waits for up to 10 s until the source's backlog has fallen.
[A second cause](cutover-drains-large-round.md) remained for a slot that is itself overloaded.

| Rejected | Why |
| --- | --- |
| A limit on the age of the backlog | A leader admits 4 MiB before the first batch is late. |
| Raising the limit to the estimate of one fast commit | A batch that joins an almost committed backlog restored 4 MiB, and the pause stayed at 1.1 s. |
| The limit only while changes stream | The snapshot between two overloaded shards made no progress. [Only the destination needs it then](jitter-limits-backlog-after-burst.md). |
| The limit at all times | It would lower the capacity of every shard whose commits vary by over 50 ms. |

**Cost.** While it migrates, such a shard may have only 256 KiB of uncommitted writes, so it refuses an excess sooner. In four simultaneous pairs of runs on a shared machine, the longest write of
`move_without_spare_cpu_delays_writes` was 1.7 to 4.6 s with the fix, and 2.1 to 6.1 s without it. Its pauses stayed below 50 ms, so that bug has another cause.
Three earlier runs had 10 to 11 s with the fix, and three without it 3.0 to 8.7 s. Other runs shared the core during at least one of the former.

**What remains.** A single stall of the source during the commit of `Handoff` still lengthens the pause. Requests are then redirected after 450 ms.

**Test.** `TestCutoverOfAnOverloadedShardPausesWritesForAtMost500Milliseconds` in `test/migration`, on disks of 4 MiB/s. With another slot overloaded, the pause fell from 1,122 ms to at most 195 ms in six runs.
