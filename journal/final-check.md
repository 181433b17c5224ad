# Final check of recorded requests

Commit 47b49b87, unchanged, as separate processes on one overloaded machine. Nine runs of 70 to 150 s showed no lost write and no wrong answer.
They had 190 faults, 860,000 successful replies and pushes, 6.6 million more writes to a hot slot, and 483 successful and 125 cancelled `migrate` commands.
The faults were kills, stops, pauses, partitions (also one-way), resets, leadership transfers, old and empty disks, and in the first row power loss and slow disks.

| Runs | Faults | Figures |
| --- | --- | --- |
| Two with transactions of 4.7 MB, one of them with TLS | 67 | Writes resumed 11 s after all nine processes had lost power. |
| Two with 2,400 and 3,000 players of 300 KB on two shards, `--memory 256MiB`, follower reads | 62 | Every byte of every inventory read was right. |
| 24 shards, 500 such players, follower reads | 23 | 43 moves of up to 1,802 slots |
| Two that offered 80,000 writes/s to one slot, with an import limit of 50,000 | 5 and 0 | `throttle` moved it in 14 to 41 s. `refuse` rolled back at 55,000 and 76,000 writes/s, the highest rate seen. |
| 20,000 connections that refresh their routes, beside a 2 GB sorted set | 8 | 14 moves of the set in 5 to 18 s kept its million members. All 1.08 million maps had 16,384 slots. |
| 300 blocking pops with short timeouts on up to three keys | 25 | None of 28,314 elements was lost or duplicated. |

Two more runs of stops, kills and transfers had no violation either: 34 faults at that commit, and 26 at 88248183, which delays the stop of a new leader.

The checker covers durability, linearizability, atomicity and rollback, refused writes, `ONCE`, `WATCH`, pipeline order, expiry, queue order,
sharded messages, invalidations and key counts. Each run ended with `slotkv verify`. All 108 migrations for which `slotkv cancel` succeeded were listed as cancelled.

The checker can fail. With a new `ONCE` token for each retry it reported 363 duplicated or misplaced writes, and with a client that cached replies, 455 stale reads.
With disks that ignored `fsync`, it reported a cluster that did not recover from a power loss.

Two of five `transfer-leadership` commands in one run exceeded the harness's 5 s while a node could not reach the controllers.
The suspected cause is the harness's proxy: with a faster one, all 17 later commands succeeded.

Not checked: stock client libraries (the harness only sends their names), backup, restore, import, upgrades, rebalancing plans, `force-recovery`,
damaged or full disks, clock steps, memory limits, `SCAN`, `FLUSHALL` and consumer groups. The sorted set was compressible, and got no commands while it moved.
The 450 ms bound was checked only roughly: over four cutovers without faults, writes sent 200 ms after each reply never succeeded more than 0.7 s apart.
