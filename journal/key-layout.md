# Key layout

## Problem

Effects are replicated, so every byte that a command writes is sent to two followers and synced three
times. A 2 GB collection cannot be one value, deleting it must be O(1), and `SCAN` needs an integer cursor
that survives a failover.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Member keys | Prefix by the user key, as Kvrocks does; prefix by a version alone | Version alone. Keys are shorter, and `RENAME` is O(1): two renames of a hash of 50,000 fields took 12 µs, Kvrocks 208 ms |
| Key order | By name; by hash | By hash, because a name does not fit an integer cursor and a server-side cursor dies with its leader. The tag's hash comes first, which keeps a player together and lets `KEYS {tag}*` read one tag |
| Packed limit | Valkey's 128 entries and 8 KB list nodes; 1 KB | 1 KB, by arithmetic and not by measurement: at 8 KB, 100,000 `RPUSH` per second would replicate 800 MB/s. A large list writes about 100 bytes per push. Packing pays for listings: `HGETALL` of 20 packed fields took 1.1 µs, a range of 100 large list elements 22 to 35 µs |
| Deleting a large value | Cleanup record and background deletion; range delete at once | Range delete at once, since it is one effect too. Up to 128 members get point deletes, so that short-lived values do not fill Pebble with range tombstones |
| Expiry index | Exact; a lower bound | Lower bound. Refreshing a TTL writes 1 storage key instead of 3, and hash field expiry shares the entry |
| Lists | Pages; one key per element | One key per element. Pushes and trims write the least; `LINSERT` and `LREM` in the middle pay for it |
| Large strings | One value; chunks | Chunks. `SETBIT` twice in an 800 KB string took 56 µs, Kvrocks 3,187 µs |

With cached records, lookup, routing, execution and reply take 0.3 to 0.8 µs for `GET`, `SET`, `INCRBY`, `HGET`,
`HINCRBY`, `RPUSH` and `LTRIM`, without allocation (`go test ./internal/redis/command -bench HotCommands`, on a
busy machine).

## What the timing found

`test/commandtiming` showed point commands within 2x of Valkey, and whole-value commands up to 99x slower.
Each change was measured alone with `BenchmarkLargeCommands`, `BenchmarkDrainSet` or `BenchmarkChurnedSet`
(50,000 elements, one run each, on a machine whose load made repeats differ by up to 2x).

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| An iterator searched the B-tree of unflushed records at every step | Read up to 256 handles ahead | `LPOS` 38 ms | 8 ms |
| Intersection chose between seeking and scanning by the last batch's hit count, and stayed in seeking mode on sets of equal size (20,000 iterators) | Choose by the ratio of the sizes | `SINTERCARD` 83 ms | 29 ms |
| A string search read 128 KB before looking at the first byte | Start with one chunk | `BITPOS` 124 µs | 7 µs |
| Picks and listings skipped the tombstones of all removed members | Move a small table to a new version after enough removals | Draining by `SPOP` 11.3 s, slowest pop 558 ms | 1.3 s, 34 ms |
| The same | The same | Replacing and listing 100 members 16.4 ms | 0.8 ms |

The tombstone cost was missing from the first design and from the timing, whose workloads remove too little.
It was found by reading the storage cost model. `DEL` had the same defect: it listed the members of a value with
few live ones, however many had been removed. The key record now counts removals.

A wrong guess: halving chunks from 8 KB to 4 KB was meant to halve the cost of `SETBIT`. It went from 70 µs to
between 56 and 68 µs for two, within the noise; `SETRANGE` went from 56 µs to between 26 and 35 µs.

Streaming is not free. A view copies the range's unflushed records, or, when the slot has many, takes a snapshot of
the whole slot; a listing of 1.2 MB then took 100 to 225 ms instead of 15 ms. Streaming therefore starts at 1 MB
instead of 128 KB, lists and strings freeze only the range that is left, and a narrow range is copied even in a
moderately busy slot. That last change took `SMEMBERS` from 109 ms to 38 ms, and left `LRANGE` (162 ms) and `ZRANGE`
(218 ms) slow in the timing's heavily written slot.

## Differences that the differential test found in Valkey 9.1

slotkv does not copy these, and the generator avoids them:

- `LSET` truncates its index to 32 bits, so index -2^63 sets element 0.
- `BITFIELD OVERFLOW SAT SET` of a value near -2^63 saturates to the field's maximum.
- `HTTL`, `HPERSIST` and `HGETDEL` accept any word in place of `FIELDS`.
- A negative `LIMIT` offset and the digits of a `ZSCAN` score depend on the sorted set's encoding.

## Not done

- A large build locks its whole slot, not only its keys. A copy of 3 million members of 64 bytes held it for 8.7 s.
- `SUNION`, `SINTER` and `SDIFF` count a result above 1 MB under the slot's lock before they stream it.
