# Independent tests of the fixes after 0.5.0

Testers who had written none of the code read the changes and ran real processes, on one busy machine. Each find has its entry in [the bugs](README.md#bugs), or its script in `test/knownbugs`.

| Part | Finds | What held |
| --- | --- | --- |
| Core, with a recorded history | 3 outages, 2 of them regressions | 4.7 million operations in 13 runs, with 535 faults, 658 migrations, 80 power losses behind routers, and rolling upgrades from 0.5.0: no lost write or wrong value |
| Clients and the router | 6, among them lost updates with a client-side cache | Six libraries ran 1.5 million checked operations through 150 faults, and no write applied twice. |
| The operator's tools | 7, among them three losses | 419 of 422 restored times matched a model; the three others fit one of the finds. Three rolling upgrades lost none of 19,807 writes. |
| Messages and access | 11, 8 of them in the new message log | 108,254 messages through 52 faults had no gap, duplicate or inversion. Roles held through 6,000 logins and reloads. |
| Joint changes, stores and rollbacks | 2 regressions, both outages | About 230 moves, 184 of them interrupted in the joint state, lost no write. 110 migrations completed under 58 faults. |
| The fixes of those finds | 2 repeated writes on a saturated link; the [fix that caused one](bugs/requests/queued-replies-apply-writes-twice.md) was undone | 336,721 commands under 21 faults left no stale cache entry. 25 cuts were consistent. 27 of 28 restores after `force-recovery` matched; the other seemed to lack a write that the recovery had discarded, and [was not reproduced](bugs/backup/restore-after-forced-recovery-differs.md). |

The main job ran at 77499a4e: `test/fullsize/cutovers_and_kills.py --players 800 --kill-interval 10`, which is 238 MB at 3,000 operations a second through a router.
It had 100 cutovers, 9 cancels and 8 killed leaders. No operation failed, was wrong or took over 177 ms, and the replicas agreed.

## 615a4925 and the changes after it

| Part | Finds | What held |
| --- | --- | --- |
| Core, with a recorded history | 3, among them a lost result | 9.4 million requests, 890 faults and 1,650 migrations had no lost or repeated write, stale read or partial transaction. The checker flagged 18 of 29 runs; those examined were known orders of blocked clients, delays, refusals and two leads. |
| Clients, roles and commands | 9, among them repeated writes and lost messages | 1.3 million increments and 400,000 messages through 500 faults with TLS and users; 38,000 commands against Valkey; 2 million fuzzed ones |
| The operator's tools | 5, none a lost write | 130 drains, 194 approved stops, 136 restarts in upgrades, 400 restores |
| Fixes of recovery | 5, two of them lost writes | 65 reboots resumed, and 25 old disks never voted. |
| Fixes of commands, backups and imports | 11, 8 of them regressions | 139 restores with damaged bases, 3,840 TTLs under a wrong clock |
| Fixes of the router and of access | 5, among them repeated writes | 1.24 million operations through 168 faults |
| Fixes of messages | 8, among them a stale cache | 1.2 million deliveries through faults and two upgrades |
| Fixes for direct clients | 10, among them a lost and a repeated write. Three fixes were undone. | 81,480 pipelines kept their order. |
| Fixes of reports and restarts | 4, none a loss | 548 restarts beside a dead node; 12 copies beside a paused process |
| Fixes of overload | 5 regressions, all outages | 42 migrations, most under faults, in 10 million checked operations; the longest pause was 304 ms. |

Nobody has tested most of the fixes of the last seven rows' finds.

## 9a5c8914 and the changes after it

| Part | Finds | What held |
| --- | --- | --- |
| Core, with a recorded history and delayed links | 5 outages, 3 of them regressions | 7.3 million operations, about 950 faults, 835 migrations and three upgrades had no lost or repeated write or stale read. 187 old disks beside a dead replica lost nothing. |
| Clients and the router | 9, two of them repeated writes | Six libraries, with defaults and with timeouts of 2 s, had 890,000 writes through 176 migrations, faults, overload and restarts of the router, without a duplicate or lost update. |
| The operator's tools | 5, among them a lost undo | About 220 restores to random times, 24 backups, 34 undos, four imports with Sentinel, and a replaced authority |
| Fixes of the router | 7, two of them repeated writes | 680,000 pipelined writes and 41,000 messages through 154 faults |
| Fixes of storage and commands | 5, three of them regressions | 8,726 transactions and scripts beside expiring fields; 54 salvages |
| Fixes of the archive and the controllers | 3, two of them lost undos | About 140 restores, 128 more with a damaged base, and ten losses of a zone |
| Fixes of overload | 5 outages, all regressions | 1.59 million operations through 214 faults, and the three failures of the brief at a smaller size |
| Fixes of the router's finds, for 20 minutes | 4, two of them repeated writes. One fix was undone. | 6,900 popped elements through faults and memory stalls, 14,000 reads beside stalled clients, and 7 drains |

Independent readers judged the changed tests. Three are weaker:

- `TestHandshakeThatSendsSingleBytesExcludesNoOther` retries a handshake that took over 100 ms, and no longer compares the echo.
- The connections of `internal/server`'s tests in real time have a deadline of 5 minutes instead of 1.
- `TestMigrationCompletesOnSlowDisks` reads back after the disks have recovered. It is as strict on the data, but tolerates a handover that exhausts a direct client's redirects.

Three of their leads were later confirmed: two are fixed, and the advice for a primary that Sentinel has replaced is corrected. These were not run:

- A compaction that splits the index's tombstones may give a salvage a stale index.
- Replies of 1 MB mixed with 2.1 MB on a slow link gave 3 to 5 duplicates in 57 writes, but the control failed once too. A stream that opens during an overload may learn too high a round trip.
- Migrations over round trips of 60 to 120 ms paused for up to 617 ms. `applyDivergencePolicies` also hits concurrent idle exports. `TestRandomFaultsUnderLoad` timed out once under `-race` at a load of 250.

## e584f0b3 and the changes after it

The load average was 70 to 185 on 32 cores, so these runs say nothing about latency.

| Part | Finds | What held |
| --- | --- | --- |
| Core, with a recorded history | 7, among them a `ONCE` that applied after `EXPIRED` | 4.48 million operations, 643 faults, over 1,000 migrations and five upgrades had no lost, repeated, stale or partial write. |
| Clients, commands and roles | 3 regressions, among them a stale cache | 53,000 pops and 580,000 messages through 200 faults; 11,800 commands against Valkey; 4,566 checks of roles; 15,849 malformed pipelines |
| The operator's tools | 4, among them a hidden gap | Data of 0.1.0 to 0.5.0 in 11 runs; 306 restores, 63 backups and 31 undos against a model |
| The earlier fixes of storage, the archive and overload | 6, two of them lost undos | 971 operations beside expiring fields, and 53,000 beside stalled replicas. Four commits about migrations and plans were only read. |
| Fixes of the router's memory and timeouts | 3, one of them a regression | 2,500 subscriptions through eight faults, and ten handovers with open transactions |
| Fixes of uploads | 4, two of them regressions | 2,920 large writes on fast links through 12 faults and 8 cutovers; 24 stops beside busy workers |
| Fixes of `ONCE` and of the undo | 3, among them a regression that lost writes | 123 restores against a model, 47 undos of slots, and 48 large writes under `ONCE` |
| Fixes for blocked clients | 1 | About 100 migrations beside queues, with pauses of up to 72 ms; 51,961 elements through faults |

Their leads, none of which was traced:

- Slow readers of large results of writes made 98% of other clients' commands of 100 KB fail with `OOM`, against 33% before [their fix](bugs/requests/results-above-client-memory-are-lost.md), with a budget of 64 MiB.
- Beside 300 stalled `XREAD` clients, the slowest request of a migration took 1.4 to 2.0 s, against 0.4 s before the cutover waited for woken clients (one run each).
- `SSUBSCRIBE` to a failed shard closes the connection, so one shard's outage may keep a gateway reconnecting. Pipelined with `GET`, it took 2.5 s under two faults.
- Overloaded pops on several slots left 2 of 37,901 elements undelivered, beside `UNKNOWNOUTCOME` replies that were not matched to them. Seven such pops took 3 s under faults.
- `SCRIPT EXISTS` returns 0 for a script that has only failed. A read that gets `WRONGTYPE` is not tracked. A flush and `SIGUSR2` between `EVAL` and `EVALSHA` of one transaction abort it.
- A token that is restored into the source of a live import fails `--finish`. `archive status` may drop a slow audit. A direct write stalled for 1.9 s in a throttled migration with a killed leader.

## The last check

Two testers who had written none of the code checked 4bb2b7e2, and a third f80653d5, which differs in one timeout. The only later change undoes the fix behind that tester's wrong answer.

| Part | Finds | What held |
| --- | --- | --- |
| Recorded histories, on 4bb2b7e2 | none | 3.79 million operations through 330 faults and both rolling upgrades; 96,079 of six stock clients through a router; the brief's three failures at a smaller size. The checker detected 27 of 27 planted faults. |
| Stored data, on 4bb2b7e2 | a refused undo | Directories and backups of 0.1.0 to 0.5.0 and the archive of 0.5.0; 118 restores against a model; 13 undos of 300 tags under faults |
| Migrations and histories, on f80653d5 | [a wrong null reply](bugs/requests/stop-fails-blocking-command.md) and two outages | 2.24 million operations through 297 faults and three upgrades. With syncs of 1.1 s, a migration ended in 38 s, and had not after 120 s before that timeout's fix. |

No acknowledged write was lost. The other flagged requests were resends and a reordered pipeline of direct clients, delays and refusals under load, behaviour of 0.4.0 and 0.5.0 during the upgrades, and false reports of the recorder.
TLS, wrong clocks and the full size were not covered. Independent readers found the two changed tests as strict as before, except that the MANIFEST's case may now occur in any of 12 sweeps.

Leads: `ZADD` once stalled for 8.6 s while a set of a million members moved beside a storm of route refreshes, which six runs did not repeat. `--resume` in an outage of the archive may print neither an undo time nor a warning.
With slow syncs and an import limit, pauses of the destination raised the throttle above its capacity.

The main job ran on f80653d5, at a load average of 170. It had 100 cutovers, 9 cancels and 8 killed leaders. No operation failed, was wrong or took over 201 ms, and the replicas agreed.

## Leads that nobody has traced

- Under overload with faults, routers gave 811 `UNKNOWNOUTCOME` against 143 before transactions were batched (one run each). A `SET ... GET` got one at a planned handover (once in 185).
- A script that publishes last runs again, and took 2.0 s against 1.0 s in 0.5.0, so its client could resend it. One publisher's messages were reordered in one run with partitions.
- A router whose seeds and last map are all retired refused moved slots without end (once). Its forwarding took 549 MiB with a budget of 128 MiB, before forwardings were merged.
- After `PERSIST`, a token with a deadline accepts no expiry.
- `UNSUBSCRIBE` waited 34 s behind a broadcast. During a rolling demotion, scripts committed while their messages stalled.
- By reading: repeated holds of a cutover can last 4 s. Dead routers' large results can fill the deduplication table. Blocked pops bypass the window for replies.
  A relay of 0.5.0 drops `IsContested`. Stalled reads block heartbeats. Flushed slots never count as empty on disk, so only compaction frees them.
- 35 errors of a router in two recorded runs, one overloaded and one just after a shard's power loss. One `UNKNOWNOUTCOME` of a publishing script at a handover.
- The tests of `internal/controller` hung once under load. The likely wait is now bounded, and 184 runs did not repeat it.

Not examined: roles on forwarded writes, a router under systemd, and the 2 GB sorted set. The machine was too busy for any promise of latency.

## Leads about the operator's tools that were traced

Five were bugs, and have their entries. By reading, two are not:

- `backup` exits with 1 although `prune` counts it if the write of the manifest, or one of two reads after it, fails after the manifest is stored. That backup is complete, and no store tells whether a write without an answer has applied. The error now says so.
- `--resume` after an abandoned import restores 0 keys because [an import supersedes an earlier restore](bugs/backup/resume-reverts-writes-after-flush-or-import.md). Clients may have written since, and the report lists the skipped tags.

## Leads about membership that were traced

- With syncs of 400 ms, 3 of 6 moves of a leader took over 70 s. The simulation showed [one cause](bugs/replication/outgoing-leader-is-elected-again.md).
- Forcing a replica that had just been removed made the controllers rebuild their state and revert the move (once). By reading, that is the override's effect: the survivor is then the only voter,
  and `hasNewerVoters` makes the map list it. The command refuses if a successor answers with a leader or a later log.
