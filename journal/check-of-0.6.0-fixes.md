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

## Leads that nobody has traced

- A script of 0.7 to 0.8 s gets `UNAVAILABLE` at one paused leader (3 of 3). A routed `ZRANDMEMBER key 100000` does on an idle cluster (4 of 10, as in 0.5.0).
- A `BLPOP` over several slots got `WRONGTYPE` at its timeout, after its key had changed type. `NOSCRIPT` appears above 500 new scripts a second.
- 35 errors of a router in two recorded runs, one overloaded and one just after a shard's power loss. One `UNKNOWNOUTCOME` of a publishing script at a handover.
- The tests of `internal/controller` hung once under load. The likely wait is now bounded, and 184 runs did not repeat it.

Not examined: TLS and users with stock clients, CPU overload, partitions in the joint state, drains and `ok-to-stop`, S3, and full disks beside the message log.

## Leads about membership that were traced

- With syncs of 400 ms, 3 of 6 moves of a leader took over 70 s. The simulation showed [one cause](bugs/replication/outgoing-leader-is-elected-again.md).
- Forcing a replica that had just been removed made the controllers rebuild their state and revert the move (once). By reading, that is the override's effect: the survivor is then the only voter,
  and `hasNewerVoters` makes the map list it. The command refuses if a successor answers with a leader or a later log.
