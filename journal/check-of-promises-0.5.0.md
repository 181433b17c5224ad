# Independent check of the promises of 0.5.0

No recorded run lost an acknowledged write or gave a wrong answer. The check found one regression of availability, which is fixed, and one weakened guard of `import live --finish`.
Its author wrote none of the product. The harness shares no code with the project, and is not in this repository.

## The promises and the last run

The run used 211f5d7f and took 9 minutes, on 32 shared cores with a load average of 60 to 180. Every promise in this table held.

| Source | Promise | Evidence |
| --- | --- | --- |
| Brief | An acknowledged write survives crashes, migrations, cancels and failovers. | 478,655 writes; all zones lost power together twice |
| Brief | Each key is linearizable, also on followers. | 300,053 reads |
| Brief | Transactions and scripts in one slot are atomic. | 749,905 replies; 40,928 rollbacks |
| Brief | A cutover pauses a write for at most 500 ms. | 17,420 writes; the longest took 302 ms |
| Brief | A migration completes or rolls back, with no key missing or duplicated. A cancel succeeds only if it rolled back. | 1,222 completed, 171 cancelled and 40 rolled back |
| Brief | A hot slot is refused or throttled. | refused after 4 s at 73,000 writes/s against 46,000; throttled and moved in 12 s at 101,000 against 50,000 |
| Brief | Two nodes never both accept writes for a slot. | 368,427 requests of clients that never leave their node |
| Brief | 20,000 clients refresh their routes beside a sorted set of 2 GB. | 7 cutovers, one of the set; the longest other write took 265 ms |
| Targets | The loss of a zone during a rebalance causes no bad operation at stock clients in the other zones. | 0 of 45,852; the longest took 1.65 s |
| Targets | A degraded machine causes no wrong answer. | packet loss, starvation and a full disk; the last caused 14 bad operations |
| router.md | A router hides cutovers, failovers and its own `SIGUSR2`. | 0 bad operations of 72,566 |
| router.md, clients.md | A write applies once, through a router or under `ONCE`. | 276,715 and 39,928 writes; libraries repeated 3 at faults of their router, as documented |
| router.md | A subscriber gets every message once, or is disconnected. | 60,100 messages |
| clients.md | Six libraries work with default options. | 4,600 to 151,000 operations each |
| clients.md | A refused write has changed nothing. | 261,491 refusals |
| clients.md | `EXEC` does not commit after a conflict. | 20,886 commits; 13,844 watches held for seconds |
| guarantees.md | A pipeline keeps its order in a slot. An expired key never returns. A blocking pop delivers an element once. | 121,242 writes; 10,155 reads; 5,433 elements |
| transactions.md | Requests across slots are atomic and strictly serializable. | 70,684 requests |
| archive.md | A restore has every write acknowledged before its time, none sent after it, and each trade whole. It can be undone. | 17 whole restores; 3 of tags, each undone |
| backup.md | A backup holds one instant. | 3 backups taken under faults |
| changes.md | The feed has each transaction once, whole and in order, and resumes from an `id`. | 362,767 lines; 108 restarts of the consumer |
| standby.md | A standby refuses writes, reads states of the primary, and after `promote` holds exactly its cut. | 3 promotions; at most the last 147 ms were lost with the primary |
| operations.md | A rolling upgrade from 0.4.0 works, and a machine can return before the switch. | 103,186 operations, also with an unordered upgrade by crashes |
| rebalancing.md | Plans wait for a lost zone and then resume. Leaders are spread again. | 3 outages of 6 shards on 6 machines |
| recovery.md | A member with an empty or old disk repairs itself, and the cluster recovers without an operator. | 45 single faults; 151 overlapping faults and operations |

**Not recorded:** users and TLS, imports and exports, functions, keyspace notifications, client-side caches, required watches, `standby switch`, S3, forced recovery, skewed clocks, slow or damaged disks,
memory limits and full-size players. The reproductions below cover part of those. The largest cluster had 6 shards, and the sorted set's members were mostly padding.

## Method

Unchanged binaries run as separate processes in three zones. Each zone has its own ext4 volume on a tmpfs, so a power failure can drop unsynced writes, and its own `/dev/shm`. Packet filters cut or degrade any pair of processes.
Nodes, controllers, routers and zones are killed, stopped, paused and cut off. Nodes and controllers also return with an empty or old disk. Two loops migrate slots throughout and cancel a third of the migrations.
One scenario lets faults overlap, also beyond a minority, with replaced replicas, added and removed shards, full disks, erasure every 20 s and transactions of 5.6 MB.

Each write appends its ID to a player's list, adds it to a hash and increments a counter. So the final list orders the writes, and every reply names a version in it.
The checker compares each reply with that list and with real time, and searches for a cycle of dependencies over all players. Restores, backups, the standby and the feed are compared with the same lists.
A repeated write is accepted only from a library that resends: on a direct connection, during a fault of its router, or among overlapping faults.

**The checkers can fail.** Each run corrupts 40 records, real or constructed, and requires a violation for each. Builds with a defect were run too:

| Defect | Detected as |
| --- | --- |
| A cutover drops the last changes | lost writes, half trades, and differences in restores, the feed and the standby |
| A follower reuses a read barrier | stale reads, and a cycle |
| `ONCE` stores no token | repeated writes |
| Watches outlive a cutover | a commit after a conflict. **Busy keys hid this,** so quiet keys with long watches were added. |
| A restore ignores its time | later writes in the restore |
| A feed cursor skips 2 ms | missing lines |
| The log is not synced | no recovery after the power failure |
| A standby applies changes beyond its cut, or applies them again | **not detected,** in one short run each |

## Findings

- **d1b998c5 made stock clients fail without a fault.** It applied [the limit of the client queue](client-queue.md) to routed writes. At about 500 operations a second for each shard on a busy machine, 112 of 7,200 operations were refused during cutovers.
  Four zone faults gave 3 to 136 bad operations each, and none at ca1d9ba3. 42f71429 exempts routed writes again.
- **`import live --finish` accepts a source that is not paused, if that has few writes.** At 2 to 5 writes a second it succeeded within six attempts in four of four runs, and later writes were lost. At 20 a second it refused five times of five.
  It observes the source only from its catch-up to the release, which no longer spans a full comparison. This was open at 41f00d05.
- The delays before plans and leaders return to a zone are kept in memory. After an election of the controllers, a plan completed 3.5 s after the zone's return, against 12 s without one. No operation failed.
- A zone of one machine, or of under four replicas, pauses no plan. The design says so, and rebalancing.md does not.
- If a new replica becomes the source's leader, a migration can roll back because it lacks the log. The message's `first is N` names the requested index, not the log's first.

Earlier runs at a load average of 150 to 250 had writes of up to 0.6 s during cutovers, 3 refusals at a paused leader, and up to 108 operations of over 2 s at one fault. Most of those had queued in
clients that run one operation at a time, which now send 2.5 a second instead of 10. On reserved cores, the longest operation during cutovers took 17 ms, and 0.7 s at a paused leader.
Once a standby had not caught up after 90 s, at a load average of 240 with its followers killed every few seconds. The harness now leaves one follower running for that wait.

## Reproductions

All 278 scripts and variants ran against ca1d9ba3, and 241 passed. 19 of those ran again at 211f5d7f, and passed.

| Count | Scripts | Verdict |
| --- | --- | --- |
| 7 | `old_majority_serves_after_force_recovery`, `ioredis_sends_once_to_random_shard`, `leader_notice_fails_with_replicas`, `dropped_transaction_is_not_forwarded`, `reboot_with_dead_replica`, `memory_budget` (transaction, script) | Open, and in the README. |
| 1 | `ioredis_settings_lose_queue_elements` | A fault of the library, in clients.md. |
| 3 | `memory_budget` (scan), `overload_collapse`, `range_deletes` | Undecided on a loaded machine: a stall of 0.7 to 1.4 s, a goodput of 59%, and up to 3 times the CPU time for `GET`. `randomkey_after_expiry` also failed once, and then passed. |
| 16 | Scripts of `import live` | They lack `--follow-primary` or read former state files. Adapted copies pass, except `finish_ignores_deletions`, which led to the finding above. |
| 4 | Upgrades from 0.1.0 and 0.2.0 | Such peers are not supported. Copies that start from 0.4.0 pass, and are less strict. |
| 4 | `disk_alert_silent_while_writes_fail`, `two_forced_survivors_both_serve`, `import_satisfies_wait`, `s3_transient_errors` | Outdated by their fixes. Adapted copies pass. |
| 2 | `transaction_memory`, `staged_transaction_old_leader` | They expect a limit of 0.2.0, and a peer of 0.1.0. They have no copy. |

Scripts that only print got an assertion on their output. `http_descriptors` and `security_defaults` ran with the certificates that users now require. Nobody else has checked the adapted copies.

## After the last fix

A second tester, who wrote none of the product, repeated the check with the same harness at e34f723d, on 5 shared cores. **Every promise of the table held,** in 10 minutes at a load average of 60 to 180.

| Evidence | Result |
| --- | --- |
| Acknowledged writes; reads; requests across slots | 487,601; 294,590; 69,743 |
| Migrations | 1,248 completed, 222 cancelled and 33 rolled back; the longest write during cutovers took 129 ms |
| Loss of a zone | 0 bad operations of 44,226; the longest took 0.94 s |
| Cutovers and single failures behind routers | 0 bad operations of 72,775 |
| Promotions of a standby | 3; at most the last 680 ms were lost with the primary |
| A full disk; starvation; 15% packet loss in a zone | 6, 0 and **138** bad operations, and no wrong answer |

Packet loss caused none in the first run. Here two shards had their leader in that zone, and handed over after 3.5 and 6.4 s. Of the 138, 132 took over 2 s and 6 were refused.
All were due in the first 4.3 s. That fits the README's known issue of a degraded leader. The run was not repeated, so a regression is not excluded.

**The write of a closed connection** overwrote a later one in 0 of 24 attempts. Its trigger, an `MSET` that is closed after 100 ms, gave 0 of 6, against 6 of 6 at 1e16d4b0.

### Changed promises

The documents' changes from a98bb9bc to e34f723d withdraw no promise of the table. These statements are new or changed:

| Statement | Check |
| --- | --- |
| A half-closed connection's waiting writes are refused. | The attempts above, with a full close. No half-close was sent. |
| `import live --finish` fails if the source accepts a write within 3 s. | Both scripts of the finding now pass. The README has the remaining limit. |
| Large transactions and scripts stay within `--memory`. | `memory_budget` passes in all four variants, with at most 442 of 512 MiB. |
| Retries to a shard without a quorum are bounded. | Read only. The recorded runs recovered from every fault, but count no retries. |
| A stalled publisher's message keeps its order. A repeated `cluster up --detach` keeps its processes. | Read only. |
| A shutdown keeps staged tables. The figures of performance.md. Five removed known issues of standbys, subscriber counts and direct writes to a moving slot. | Not checked. |

The limits of a zone's outage and of a restart after a reboot are now documented.

### Reproductions at e34f723d

**138 of 284 scripts and variants ran, and 135 passed.** They were all 28 for e1a1a4f6, all 33 adapted or new ones, all 52 older ones, and the first 25 of 171 for 6f8b9cf.
The other 146 have no result for lack of time. The 284 omit the outdated scripts and one of 18 minutes.

| Failure | Verdict |
| --- | --- |
| `reboot_with_dead_replica` | Open, and in the README. |
| `overload_collapse` | Undecided: it needs seven idle cores, and shared five with three other scripts. The goodput was 45% at 1.5 times the capacity, and recovered. |
| `range_deletes` | Fails as before. The CPU time of `GET` rose from 21 to 81 µs just after the deletes, and then fell to 25 µs, with no fallback to Pebble. Not traced. |

### The last commits and their tests

Reading found no lost write or wrong answer in these commits. Their Go tests were read, and not run.

| Commit | Changed tests |
| --- | --- |
| e34f723d, closed connections | The two tests of closed connections have their text from before 3c24c97f again. The test of the removed window of 250 ms is deleted. The test of refusals is stricter: it waits 100 ms instead of 500. The simulation's [two weaker details](check-of-merged-transactions-and-restored-tables.md#changed-tests) remain. |
| 1485dc26, bounded retries | New tests only. |
| 9f073471, 3 s of observation | One new test. On a slow machine its first write can precede the comparison, so it can pass without the fix. |
| 3133fb1a, delayed probes | One new test and its mutant. Without controllers, a node now starts to look for moved slots after 4 s. |
| d850a4ab, profiles of hidden faults | **Weaker in one threshold:** a queued request is refused after the product's 400 ms instead of 20 ms. The assertions are the same, and a new unit test covers the retry after a failover, which the lower value had exercised. |

**Leads not run:** repeated packet loss beside 211f5d7f, half-closes over TLS, and an outage of minutes with many abandoned writes.

## The main job at e34f723d

`test/fullsize/cutovers_and_kills.py` ran 100 cutovers of a full-size slot behind a router, with 50 killed leaders. No operation was bad, every record was read back, and the replicas agreed. The longest write took 150 ms.
