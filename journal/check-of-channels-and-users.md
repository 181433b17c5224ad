# Check of channels, notifications, users and functions

A tester who wrote none of this code ran it as separate processes, with one or two shards on a busy machine.

| Check | Result |
| --- | --- |
| 90 s with 28 faults (kills, empty disks, pauses, partitions, transfers, `SIGUSR2`), 83 migrations and 4 cancels. Seven forms of publishers, four subscribers, five caches (`BCAST`, `NOLOOP`), `FUNCTION LOAD` and `FCALL` | 263,576 messages and notifications: no loss or repetition, messages in order. No cache stale for 6 s, and no outdated function in 13,626 calls. An earlier run reported losses at its end; its slow subscriber slept longer than the run lasted, and was corrected. |
| Pipelines of scripts that publish up to 200 MB | [Lost messages](bugs/requests/outbox-drops-unforwarded-messages.md) |
| Notifications with large transactions, transactions across slots, a change of flags and a removed shard | [Four bugs](bugs/requests/notifications-lost-or-misnamed.md) |
| `archive start` between a prepare and its commit, with notifications | [Missing events](bugs/transactions/prepared-part-lacks-unselected-events.md) |
| A subscriber that does not read, `FLUSHALL`, `ONCE`, rollbacks, restores of a tag, a slot and the cluster | As documented |
| Subscriptions, `BCAST` and functions at three stages of a rolling upgrade from 0.4.0, without load | Served or refused. `CONFIG SET notify-keyspace-events` answers `UNKNOWNOUTCOME` while a controller is old. |
| Rules and roles in functions, across slots, in notifications, `BCAST` and the feed; `users publish` with stopped nodes, an empty disk and no controllers | No forbidden access. `CLUSTER GETKEYSINSLOT` ignores key patterns, like `SCAN`. |
| Encrypted backups and archives: wrong key, rotation, pruning, functions at a time | As documented |
| 25 forms of deletion, and then a search of all files | [One name remained](bugs/storage/event-record-outlives-erasure.md). With a period of 16 s, `slotkv status` warned of late passes. |
| 13 libraries with state | [Top-level settings](bugs/scripts/top-level-settings-apply-to-some-calls.md) |

## Changed tests

This verdict rests on the removed lines of the seven main commits.

| Test | Verdict |
| --- | --- |
| `TestStreamThatIsBehindEndsOnlyTheSubscriptionsOfItsBusyChannel`, removed | Its mechanism is gone. `TestSubscriberIsDisconnectedOnceItsMessagesHaveExpired` covers the lagging router, by time, and `TestRouterThatIsBehindByBytesDisconnectsOnlyTheSubscribersOfItsBusyChannel` by bytes. |
| The simulation's check of routed subscribers | Stricter: no gap is allowed. |
| Tests of sessions, codecs, `COMMAND INFO`, compactions and the import of functions | They follow changed interfaces and features. |
| `TestDeletedValuesLeaveTheFiles` | It could miss a value, because the last level compresses base32 text. It now uses random bytes. |

## Not tried

Channels were not tested on a full disk or after a forced recovery, nor encryption on S3.
