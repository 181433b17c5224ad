# Check of the standby and the change feed

A tester who had not written the code ran it on real processes, on a shared machine with a load of 60 to 270 on 32 cores.
No fault lost a key or split a transaction. Five bugs lay where the standby meets another feature or an interruption.

## Finds

| Bug | Kind |
| --- | --- |
| [A promotion and a switch lost function libraries](bugs/backup/promotion-loses-functions.md) | lost write |
| [A consumer skipped changes after a switch](bugs/backup/feed-skips-changes-after-switch.md) | silent gap |
| [Broadcast caches and subscribers heard nothing](bugs/backup/standby-notifies-no-listener.md) | stale answer |
| [A switch could not be repeated after its promotion](bugs/backup/repeated-switch-leaves-old-archive.md) | unpruned archive |
| [Two standbys nested each other's records](bugs/backup/standbys-copy-each-other-without-end.md) | unbounded writes |

For the functions, a check of the fence before and after each load was rejected: a shard without slots has no fence, and an unknown outcome would leave the clusters different.
The controllers order all changes of the catalog, so they refuse them instead.

A one-shard standby copied values of 7 MB at 27 MB/s. With raw bytes in place of Base64 in its requests, it copies 49 to 54 MB/s (two alternating runs each). Staging still writes each value twice.

## What passed

| Run | Check |
| --- | --- |
| Four runs with 4+2, 2+3, 2+2 and 4+2 shards, and 115,000 operations. Both sides had migrations, 61 leader kills and 41 pauses; two followers were killed and paused. Of 21 switches most were killed at least once, and some were canceled. | Sequential clients sent `ONCE` transactions on one to three tags, with expiring keys and hashes of 1.2 MB. Each reply, each read of the standby and the promoted state equal a prefix of each client's operations, and the last prefix ends at the reported cut. |
| A consumer that was killed 46 times in those runs | Up to the first switch it has each transaction once, whole and in order. |
| 2,800 full-size players (0.9 GB), with 54 migrations and 14 leader kills | 2,500 tags and then the whole cluster return to a recorded moment, by `DUMP` and expiry time of each of 329,000 keys. |
| 5,050 full-size players (1.6 GB), with 66 migrations and 17 leader kills | 5,000 tags return to it in 99 s, and the others keep their later state. The whole cluster was not restored at this size, for lack of disk space. |
| TLS, five users and encrypted archives, through two switches | The feed follows the key rules, only operators run `standby`, and no archive has a name in plain text. |
| Each type, values of 32 MB, `FLUSHALL`, and restores of a tag and of all slots | The standby equals the primary, and the feed has the events. |

In the restores the clients were idle at the recorded moment, while the migrations and kills went on.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestNewClusterGetsTheRequiredWatchesThatFollowedTheBase`, now `…OfItsTime` | Stricter: it checks the times before and after the change. |
| `TestDeletedSegmentCausesANewBase` | As strict. It expects a new message, and reads it after the restore. |
| The listed times in `changelog_test.go`, and the gaps in the simulation's `archive_test.go` | The same assertions, on renamed functions and fields. |

## Open

- Fixed since: [direct subscribers](bugs/backup/switch-keeps-direct-subscribers.md), [a forced recovery of the standby](bugs/backup/standby-ignores-its-forced-recovery.md) and [two primaries](bugs/backup/promotion-during-switch-leaves-two-primaries.md).
- Not run: skewed clocks, full disks, partitions, added or removed shards, a live import into the primary, a bucket, and a round trip of 70 ms.
