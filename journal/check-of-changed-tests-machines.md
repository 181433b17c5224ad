# An independent check of machine operations, clean reboots and the upgrade

The checker wrote none of the code. Its own changes, named below, have had no second check.

## Changed tests

| Change | Verdict |
| --- | --- |
| The profile "clean reboot" paused only after the first reboot (79ea8fb0) | It was right to drop the required resumption under pauses, as the design page has its conditions. But `docs/recovery.md` promised more, and now names the 0.5 s and the election too. The change also removed all pauses from writing and claiming the record, whose safety has no condition. Half of the schedules have them again, and require only safety. |
| Three tests of the check for leftover tables were removed (8e2747c7) | Accepted, because that check is gone. `comparison_test.go` requires a rebuild of the diverged store and of no other. It is narrower in two ways. It deletes a slot's keys, where the old test tried every prefix of a real MANIFEST. And a damaged store with no peer to decide now serves, where the old check refused some. The design page states that. |
| `automatic_test.go` and `worse_placement_test.go` (52e14041) | As strict. Types, a field name and the options changed, and no expected value did. |
| The move to `migration/staging` (7f774256) | The assertions are unchanged. The fixture now stubs the driver's callbacks, so these tests no longer cover that wiring. |
| Five seeds for control mutants (9072dda7) | Accepted. It relaxes no check of the product. The mutant "a silent controller is not named" failed 11 of 12 seeds. A test that rarely catches its mutant now goes unnoticed for longer. |
| Replica faults go only to replicas (9072dda7) | Accepted. The fault is redirected, not dropped, and routers still get the five process faults. A breakpoint in a spare is redirected too, so it causes no disk fault there. |
| More spares in the feature "machines" (7049d9d6) | Accepted. A drain promises nothing without a spare for each replica. |
| 60 s more for a drain that starts blocked (bd3473e9) | Accepted. It equals the time for which a crash loop excludes a spare, and the drain must still complete. Schedule 166 of d05225a9 fails without this wait and passes with it. It relies on a true report, which [had a bug](bugs/controllers/drain-report-counts-on-crashing-spare.md). |

With the pauses back, seed 9138 killed the witness before the rebooted replica had resumed, because the status already looked healthy. The scenario now also waits for the
check of `ok-to-stop`, as an operator must. Why the status was that outdated was not examined.

## Real processes

Direct and routed clients appended unique values to lists and read their lengths, also from followers. A separate checker looked for lost, duplicated, stale, partial and refused but applied
operations, and had to notice a removed element in each run. It found none in over 450,000 operations. The data was on a tmpfs, so no run lost unsynced writes.

| Run | Result |
| --- | --- |
| 11 machines with controllers retired in turn, under migrations, kills, pauses, partitions and reboots | Every drain completed. The longest routed request took 0.68 s. |
| 10 clean stops beside a dead or paused replica, each followed by a start of the stopped disk's copy | All resumed, within 8.7 s. No copy voted. |
| 25 stops of a whole cluster | None left a record. |
| Upgrades from 0.4.0 under migrations, with a return to it halfway; one with 1 GB and killed leaders | `verify` passed. `ok-to-stop` waited for each comparison. |
| 5% packet loss on a leader's machine, then the death of another | Handovers took 4.3 to 5.9 s. |
| Rebuilds with a spool under kills, a pause and partitions | [Entries were sent twice](bugs/replication/spool-duplicates-replication.md). A recipient of 0.4.0 cannot spool, and took 21 snapshots. |
| Concurrent `shard add` and `machine balance`; plans with failovers | 191 ranges became 30. |
| Another cluster at a retired controller's address | No node followed it. |
| Recoveries after a controller's replacement | [A retired one blocked `force-recovery`](bugs/recovery/replaced-member-blocks-forced-recovery.md). `recover-controllers` needs equal lists in `--controllers`, which its page now says. |

Not run: TLS, slow disks and CPU limits on real processes, the cost model's accuracy, five controllers, and the latency of a comparison on a cold shard of many gigabytes.
