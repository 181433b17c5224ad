# A cutover paused for over 500 ms behind a partial backlog, or without a throttle

**Found by** extending the test of the [backlog before `Handoff`](cutover-waits-behind-backlog.md) to the cases that its fix had left out, on simulated disks of 4 MiB/s.

| Case | Pause | Cause | Fix | Pause after |
| --- | --- | --- | --- | --- |
| 110 writers of 30 KB on another slot | 872, 922 ms | The backlog of 3.3 MB never reached the 4 MiB at which it was shortened. | It is also shortened once commits take 200 ms, and three times as long as behind a short backlog. Slow syncs or a distant quorum do not meet that. | 100 to 180 ms |
| 60 such writers on the moving slot, with `--on-divergence refuse` | 1,359 ms | The large rounds counted as a slow disk, and extended the holds. | After a large round, such a migration gets no extension. It succeeds with a hold of up to 325 ms, or rolls back. | 180 to 325 ms |
| Holds that fail on very slow disks (by reading) | 4 s, up to nine times | Only their number was limited. | The migration rolls back once its failed holds have lasted 10 s. | 4 s, at most three times |

Denying the extension only directly after a large round was not enough: a small round followed sooner or later, and one pause took 645 ms.

**On real processes**, `cutover_on_starved_source` pins both followers of an overloaded source to one core with busy processes. Each cell has the longest pause of two runs of up to 12 moves.

| Busy processes | 0.5.0 | With the shortened backlog |
| --- | --- | --- |
| 20 | 441, 655 ms | 262, 473 ms |
| 40 | 964, 1,036 ms; 9 of 18 pauses over 500 ms | 630, 1,455 ms; 3 of 24 |

If the leader is starved too, no backlog builds up, and both builds kept 500 ms beside 18 busy processes.

**Cost.** One of four migrations of the second case rolled back, where it had paused for over a second.

**What remains.** A commit of `Handoff` that takes over 500 ms by itself, as when the followers wait that long for a processor. It cannot be given up, because it may have committed. Requests are redirected after 450 ms.

**Test.** `TestCutoverOfASlowSourcePausesWritesForAtMost500Milliseconds`, `TestMigrationShortensASlowBacklogOnlyIfThatSpeedsUpCommits`, `TestExportRollsBackInsteadOfRepeatingLongHolds`, and the known bug `cutover_on_starved_source`.
