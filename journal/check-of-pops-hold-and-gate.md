# An independent check of the shared pops, the hold, the floor and the gate

The tester wrote none of those changes. All runs used real processes on four shared cores.

## Pops on several slots

A cluster of two shards and two routers, with users and TLS to the nodes, ran periods of 10 s with 8 to 80 workers on 2 to 36 queues. The workers sent `BLPOP`, `BRPOP`, `BLMPOP`, `BZPOPMIN` and `BZMPOP`
with random key lists, timeouts from 1 ms to none, and two users, and half-closed 3% of their requests. The periods took turns with no fault, cutovers, a killed leader, a paused leader, and a router's `SIGTERM` and `SIGUSR2`.
Each element was traced from its push to one reply. Each burst had to leave its queues, and a filled list had to give no null. One cluster had nodes of both releases, and another only new ones.

Each cluster ran for 30 minutes and 158 periods, with 1,060,080 pushes in all. No element was lost or duplicated, and each burst left its queues within 1.3 s.
The only error was that of a cancelled request: at a half-close, at `SIGTERM`, which is a known issue, and 76 times in other periods, probably from the half-close that ends each period.

A separate test of large pushes found [null replies beside a filled list](bugs/requests/shared-pop-returns-null-beside-elements.md).

With new nodes, 18 or 30 waiters on two routers got the elements of one push in exactly the order in which they had blocked. With nodes of 0.6.0, whose probes end at once on a filled key, that order is arbitrary,
and a pop on several slots passes older ones on a single slot. That lasts only while a new router uses an old leader. 0.6.0 promised no order to pops on several slots.

Each release ran three times, alternately, with up to 200 pushes in 4 s, one at a time. The timeout was 1 s, and none in the first row.

| Workers, queues | 0.6.0: median from push to pop | Errors | Pushes | New: median | Errors | Pushes |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 2 | 4 to 7 ms | 0 | 200 | 2 to 4 ms | 0 | 200 |
| 100, 36 | 102 to 149 ms | 26 to 30 | 48 to 78 | 6 to 11 ms | 0 | 200 |
| 15, 250 | 139 to 185 ms | 0 to 2 | 75 to 110 | 46 to 72 ms | 0 | 199 to 200 |
| 400, 20 | 121 to 245 ms | 2 to 40 | 21 to 44 | 6 to 8 ms | 0 | 200 |

## The hold and the floor

Each round upgraded a cluster of 0.6.0 under a hold, with writes through routers. It moved slots, replaced a replica, took a backup, returned to 0.6.0, restored the backup and the archive with 0.6.0, upgraded again and released the hold.
The rounds varied users and TLS, a hold after six restarts, interrupted and repeated commands, and a kill of all processes with a start without controllers. The later ones also erased a node and a controller.

16 rounds in 30 minutes had 478,075 acknowledged writes. None was lost or repeated, also in the restores, and no group switched before the release.

- With all controllers down, `slotkv upgrade hold` fails after 75 s and changes nothing. A hold that is already set stays in force without them.
- 24 clusters of 0.5.0 were killed at the steps of a replica's move, also with four voters, and half of them started with one node missing. The new binary opened each, lost nothing, and finished the move.
- Nodes, controllers and routers of 0.5.0 beside new ones gave errors that name the step, with [one exception](bugs/upgrades/new-router-omits-the-upgrade-step.md).
- [New nodes passed the hold](bugs/upgrades/new-nodes-pass-the-hold.md).
- The deleted code serves no process of 0.6.0 at cluster version 6, except a subscription that began below that version. The manual already says that such a subscription can lose messages.

## Changed and removed fault tests

| Test | Verdict |
| --- | --- |
| `TestScheduleWithAnUnannouncedRemoval` | Covered. `TestSimulationWithJointChanges` requires only the adoption of a membership, but `TestVotersLearnOfARemovalFromTheRemovedMember` scripts the same case, and has the mutant. |
| `TestSimulationWithSingleChanges`, and the lagging learner's single changes | They lost a deleted mechanism. The stored state of such a move has only a unit test in the gate, and no simulation. |
| The return of a topology machine to 0.4.0, and a forced source's migration to 0.4.0 | **Not replaced**, although both are still promised. They are back with 0.6.0 as the old release, and otherwise unchanged. |
| The other removed tests of upgrades, pushed subscriptions, outbox claims and the gob relay, and two known bugs of 0.5.0 | They lost only deleted mechanisms. |
| The upgrade tests that moved to 0.6.0 | As strict. The test of channels now requires delivery after a router's return, where it required a disconnect. |
| The two scripts on pops that became regression tests | Only their docstrings changed, and they must now pass. |
| `zone_loss.sh` | **Weaker**, because the uneven model lost the controllers' leader only by chance. Its step `load` now moves that leader to the lost zone. The model's defaults differ: the script's setting needs `--slowness none --tls --nodes-per-machine 12 --outage-seconds 40 --import-limit 96KB --pool-size 0`, its rate, its mix and its drain of a fifth of the shards. |
| The archive's gap after a dead log holder (538edb0a) | **Wider than the manual.** In the trace of seed 93, the second holder died after the first one's transfer had begun, which the code allows on purpose. But the first one was then the last running holder, which the manual says is not replaced. The exemption would also excuse a transfer that wrongly began while the other holder was already down, and it covers every shard and time of the schedule. It should require a failure after the start of the transfer. This was judged by reading. |
| The simulation's locks after a stopped clock (f6423a94), and the mutant of a disputed clock (3577982d) | The check is stricter. The mutant now removes both the refusal and the correction, so no mutant covers the correction alone. This was judged by reading. |

## The gate

Every test of the old gate runs in `check` or `check-release`, with the same limits, seeds and workloads.

- The packages without the tag `extended` moved to `go test ./...`. The tag reaches them only through the simulator, where it turns an unsupported toolchain from a skip into a failure. The tagged packages still show that.
- The four kinds of mutants are in `test-mutants`, `test-models`, `test-simulated-clusters` and `test-clusters`, and `check-release` runs all four without the selection.
- `check` selects a mutant by the file that it edits. So only `check-release` notices a changed test that no longer catches the mutant of an unchanged file.
