# Request deduplication

A routed write commits its result as one more blind put, in a reused key, which costs 6% to 22% of a small `SET` where `ONCE` costs 170% to 200%.

## The problem

After a failover a router cannot know whether a write committed. Repeating it duplicates a purchase, and failing it is an error that
the application sees. `ONCE` solves that with a user key and an expiry entry for each write, and depends on clocks.

## Options

`BenchmarkDeduplicatedSet` writes 100 bytes to one of 100,000 keys, 128 writes to a commit, on one replica with its files in memory. It reports the CPU time of the
process, with log, apply and checkpoints. Three alternating runs of a million writes, on four threads of a busy machine:

| Option | CPU µs for a write | Ratio in the same run | Log bytes |
| --- | --- | --- | --- |
| None | 4.6, 4.6, 4.7 | | 140 |
| `ONCE` | 13.7, 13.3, 12.8 | 2.7 to 3.0 | 231 |
| A new key for each row, deleted when it is resolved | 6.4, 6.7, 6.8 | 1.37 to 1.47 | 216 |
| **Reused keys**, one router | 4.9, 5.5, 5.7 | 1.06 to 1.22 | 192 |
| Reused keys, 2,000 routers | 5.5, 6.5, 6.7 | 1.19 to 1.42 | 190 |

A resolved row stays until a later row of its router overwrites it. That row carries the higher lowest unresolved number, so one put stores
the result, frees an old one and advances the fence. The record cache coalesces the overwrites, and a checkpoint writes a few hundred keys instead of one tombstone for each write.

Not built:

- **A table in the memory of every replica, updated at apply.** It would save about 20 log bytes. It needs a new kind of entry, and code in checkpoints, snapshots and the
  salvage of a damaged store, which relies on blind writes.
- **Rows in the write's slot.** They would migrate, but 2,000 routers on 68 slots need 136,000 keys for a shard, and each flush, restore and export would have to spare them.

## Fence, then resend

The first design repeated a request under its old number, and looked that up before ownership, overload and `WATCH`. Each of those checks was a chance to answer a retry wrongly.
Now a number is sent once, and a separate fence resolves it. The fence has no slot, so none of the checks exists on its path. It costs a second commit after a failover.

The fence does not wait for a running attempt. Both take the table's mutex when their effects join a batch, and the later one sees the earlier. A spilled or
multi-entry write that is fenced at its last entry leaves only the cleanup record of any interrupted one.

Rows have their own stripe of the batch. In the stripes of their slots, two puts of one key could swap their order within an entry.

## Limits that the first draft got wrong

- **Evicting the router with the most rows.** One long command keeps its router's lowest unresolved number, so all later rows stay. At 12,500 writes a second the router would
  be evicted after 20 s, which aborts that command, and its retry would meet the same end. So a router first loses its oldest results, and keeps its fences and its attempts.
- **A horizon at the log index of the evicted rows.** The leader does not know that index when it builds a row. The highest position that the router's requests have named is enough, and is lower.
  A request that names a position which the leader has not reached is refused, because it would raise the horizon for all routers.
- **Forced recovery.** Losing a row with its effects is harmless. But a slot can have moved on with the effects, and the fence would then report nothing. Log indexes also repeat.
  So a new generation of the group adds 2^40 to the positions and drops all rows.

A resolved row of up to 1 KiB, and the last rows of an idle router, stay stored after their keys are deleted, until they are overwritten or evicted.

A client's own resend is a new request, unless it has an [identity](request-identities.md). The expected failures are `resend_after_router_death_applies_twice` and `long_write_is_resent_after_timeout`.
The latter needs a connection that stays open: when the client closed it after 2 s, its script of 3.6 s did not commit.
