# Independent check of the reproductions and changed tests for 0.5.0

Of 203 reproductions, one shows a regression, which was deliberate, and five changed tests accept more than before.

## Reproductions

Each script ran once against a development build of 0.5.0, on 32 cores with a load average of 80 to 220. They are 189 scripts for sections A and E to H of
[the bugs of 0.3.0](status-of-bugs.md), and 14 for bugs of 0.4.0. 181 passed. No failure was attributed to the load.
`automatic_plan_cancelled.py` needs up to 20 minutes and has no result.

| Script | Result | Verdict | Evidence |
| --- | --- | --- | --- |
| `leader_notice_fails_with_replicas.py` (G15) | bug | **Regression** | See below. |
| `old_majority_serves_after_force_recovery.py` (E12), `ioredis_settings_lose_queue_elements.py` (G2), `ioredis_sends_once_to_random_shard.py` (G20) | bug | Open already | Each fails on 0.4.0 too. |
| `disk_alert_silent_while_writes_fail.py` | bug | Fixed; the script hard-codes the old rule | [A copy](#the-disk-alert) passes. |
| `two_forced_survivors_both_serve.py` | set-up failed | Refused by a fix | It passes with `--accept-stale-map`. Without controllers, a cluster of one shard now always needs that flag. |
| Twelve scripts of `import live` | set-up failed | Refused by a fix | They pass with `--follow-primary`. |
| `shard_remove_during_upgrade.py`, `status_omits_old_shard.py`, `verify_after_upgrade.py` | set-up failed | Ended with peers below 0.4.0 | Copies that start from 0.4.0 pass. They are not as strict, because the triggers involved the older releases. |
| `return_after_inferred_version.py` | set-up failed | Ended with peers below 0.4.0 | It needs a running 0.1.0. |

The twelve are `delayed_expiry_after_finish.py`, `finish_ignores_deletions.py`, `full_directory_never_resumes.py`, `old_importer_releases_new_import.py`,
`release_drops_received_writes.py`, `release_omits_moved_slot.py`, `repair_writes_after_release.py`, `repeated_finish_skips_comparison.py`,
`shutdown_waits_for_snapshot.py`, `snapshot_loads_after_abandon.py`, `stream_group_lag.py` and `write_during_expiry_restoration.py`.
A wrapper around the binary added each flag, so the scripts and their assertions were unchanged. These runs do not cover the new default, which follows a replica.

### The regression

With a paused leader, node-redis on direct connections completes no write in the 30 s after the election, with or without `useReplicas`. On 0.4.0 both variants pass.
The cause is [the removal of leader notices](leader-notices-removed.md), which has an upgrade step. A copy that connects through a router passes in both
variants, with 595 and 596 writes in 30 s at one write every 50 ms.

### The disk alert

A first copy read only the new gauge, so it would have passed without any rule. The second keeps the original's set-up, gives one scrape of the controller to
`promtool test rules` (2.42), and lists the critical alerts that fire. It holds the samples constant for 6 minutes, which exceeds each critical rule's `for` clause.
It requires that none fires before the disks are filled, and that `SET` gets `OOM` afterwards.

| Binary | Rules | Disks | Critical alerts | Result |
| --- | --- | --- | --- | --- |
| 0.4.0 | 0.4.0 (e1a1a4f6) | filled | none | bug |
| 0.5.0 | 0.4.0 | filled | none | bug |
| 0.5.0 | 0.5.0 without `SlotkvDiskFull` | filled | none | bug |
| 0.5.0 | 0.5.0 | filled | `SlotkvDiskFull` | pass |
| 0.5.0 | 0.5.0 | not filled | none | pass |

## Changed tests

The verdicts come from reading both versions. The tests marked * also passed three runs.

### Weaker

| Test | What it now accepts |
| --- | --- |
| `TestRouterMatchesValkeyAcrossMigrationsAndRestarts` | After it had failed, it was changed to expect a null `EXEC` after the client's own `XACK`. It also skips the eight blocking scenarios. The router's manual lists both limits. |
| The simulation's profile "hidden faults" | After three seeds had failed, it exempts replies lost after the client's own half-close, which 5% of pipelines do. The exemption is narrow and the limit documented, but the router was not fixed. |
| The simulation's subscribers | Those of a router may miss any number of messages, even without a fault, while the manual permits that only at a cutover or failover. Direct subscribers still need consecutive positions. Schedules with routed caches wait 6 s before the last message. |
| `TestUpdatesShareAPushAndTheFirstDoesNotWait` | In a burst, a leader change waits for the whole push interval. Its predecessor required the minimum interval. That follows the new design. |
| `TestSlowPipelineEndsAtItsDeadlineWithTrueOutcomes`* | A slow pipeline may be refused, which `TestPipelineThatMakesProgressOutlastsTheTimeout` forbade. That promise was never released, and made go-redis duplicate writes. The new test is stricter on outcomes: it compares the replies with a counter. |

A trial ran the blocking scenarios through a router. Two matched Valkey and three did not. In two of those, the pusher's next command still saw the elements. In the third,
a `DEL` followed the push, and the blocked client got no reply. The trial's timeout of 4 minutes ended the sixth, and the last two did not run.

### As strict

| Test | Note |
| --- | --- |
| Four TLS tests*, moved to `server/clientconn` | The assertions are the same, on an echo server. `TestIdleTLSConnectionReleasesItsBuffers` fails without the call of `shrinkTLSBuffers`. `TestStalledHandshakesAreBoundedAndExcludeNoClient` still covers a node's use of the limiter. |
| Three tests of keyless forwarding*, moved to `server` | Two now go through a real follower. Two other tests only changed their configuration. |
| `TestOptInTracksOnlyTheNextRequest`* | Its predecessor asserted a placeholder. `TestInvalidationFollowsItsReadAndLeavesWithTheClientsOwnWrite` is now the test of the order. |
| The mutant "a command overtakes a dropped predecessor" | It makes the same edit in another file. |
| `recordRoutedOutcome`, for a dropped write | It is stricter, because the write must take effect before the close. The crash of the model that preceded this change has no confirmed cause. |
| `TestSurvivorThatCannotConfirmItsMapIsRefused`, `TestRestartedSurvivorRemembersAnExportWithoutAnyPeer`, `TestReleaseAppliesTheLastWritesOfALink` | They keep their assertions, and the last two gain one. |
| The controller's tests of heartbeats, repair and spares | Advancing the liveness clock changed no assertion. |
| `TestNodesLeaveTheMapOfASilentController` | It requires current maps after 1.8 or 3 s, where its predecessor required a closed stream. One assertion has no counterpart: that a node with a current map keeps its stream. |

## The main job

At a9c078a3, 9,764 full-size players (2.9 GB on a tmpfs, Zipf 1.0, 3,000 operations a second, direct connections) went through 100 cutovers of one slot, 9 cancels
and 3 killed leaders on a loaded machine. No answer was wrong, every player was read back, and the replicas agreed. 233 operations failed on broken connections.
The longest write took 221 ms.

At 5d703e28 the same players went through 100 cutovers, 9 cancels and 6 killed leaders behind a router, with go-redis. No answer was wrong, all were read back, and the replicas agreed.
But 642 operations failed, and the longest took 3.1 s. A second such run stalled too, and was killed. The kernel's log shows that memory ran out in both: the tmpfs held 87 GB in the second.
A replica keeps the tables of an ended import for 30 s, and a restart begins that time again, so frequent kills let them pile up; 0.4.0 does the same. A run of 35 cutovers and 16 kills, which fitted,
had no bad operation and a longest write of 157 ms.
