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

Not examined: link delays, roles on forwarded writes, the replacement of the authority, and the 2 GB sorted set. The machine was too busy for any promise of latency.

## Leads about the operator's tools that were traced

Five were bugs, and have their entries. By reading, two are not:

- `backup` exits with 1 although `prune` counts it if the write of the manifest, or one of two reads after it, fails after the manifest is stored. That backup is complete, and no store tells whether a write without an answer has applied. The error now says so.
- `--resume` after an abandoned import restores 0 keys because [an import supersedes an earlier restore](bugs/backup/resume-reverts-writes-after-flush-or-import.md). Clients may have written since, and the report lists the skipped tags.

## Leads about membership that were traced

- With syncs of 400 ms, 3 of 6 moves of a leader took over 70 s. The simulation showed [one cause](bugs/replication/outgoing-leader-is-elected-again.md).
- Forcing a replica that had just been removed made the controllers rebuild their state and revert the move (once). By reading, that is the override's effect: the survivor is then the only voter,
  and `hasNewerVoters` makes the map list it. The command refuses if a successor answers with a leader or a later log.
