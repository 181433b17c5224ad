# The stored layout of full-size players

## Problem

A shard with 2.9 GB of players completed 6,000 to 9,000 ops/s and loaded at about 17 MB/s. In a load, half of the leader's CPU looked up
the fields of hashes that the same command was creating. The plan expected a new stored format. Measurements did not support one, so
**the format is still version 1** and nothing has to be converted. Existing collections of 1 to 4 KB stay large until they are rewritten.

## Roofline

The page cache holds 0.8 of 2.0 GB, so a random block misses it with probability 0.6 at best. The small records and profiles fit the record cache.
Counts are the leader's, for the mixed shapes and one kind of operation at a time (6,000 ops/s; 200 for logins).

| Operation | Blocks: least, now | Device reads: least, now | Log bytes: least, now | CPU µs now |
| --- | --- | --- | --- | --- |
| read a profile | 0, 0 | 0, 0 | | 81 |
| write a profile | 0, 0 | 0, 0.01 | 1,400, 1,446 | 155 |
| read an item | 1, 1.28 | 0.6, 0.69 | | 158 |
| purchase | 1, 1.08 | 0.6, 0.62 | about 150; 700 for a field, 1,600 for a small hash, 5,600 for a string of 5 KB | 266 |
| login | 37, 115 and an iterator's 12 | 1, 6.4 | | 8,900 |

The mix needs at least 0.32 device reads an operation and makes 0.5, compactions included. At 67 µs each, the least already adds 21 µs to the
80 µs of a cached operation on the leader, before decompression and compaction. Purchases are furthest from their bound in log bytes,
because an effect replaces a whole value. An effect that patches one would make followers read.

## Layouts of a large hash

`go test ./internal/storage -run xx -bench HashLayouts -benchtime 1x -args -keys 2000000 -budget-mib 24`, one run on a busy machine. These
are prototypes on the store alone, and the pages are ideal. CPU includes checkpoints and compactions.

| Layout | Load: CPU ms a player | Disk over data | Purchase: CPU µs, blocks, log bytes, table bytes | Login: CPU ms |
| --- | --- | --- | --- | --- |
| **one key for each field** | 9.1 | 0.67 | 20, 1.01, 204, 160 | 1.3 |
| the same, behind the player's key records | 10.2 | 0.67 | 19, 1.01, 205, 160 | 1.1 |
| pages of 8 fields | 3.1 | 0.58 | 37, 1.04, 1,206, 1,951 | 2.0 |
| pages of 32 fields | 2.4 | 0.58 | 104, 1.15, 4,662, 9,073 | 1.4 |

Pages load three times cheaper, once, and make each purchase two to five times dearer. Adjacency gains nothing: a player spans 37 blocks, its small
records are cached, and `RENAME` across tags would have to move the members.

## Changes

| Change | Effect |
| --- | --- |
| No lookups in a new version | It removed that half of the leader's CPU in a load. |
| [Point reads](point-reads.md) | 4,700 to 11,300 and 16,000 ops/s. |
| Packing up to 4 KB | A small collection is one lookup instead of a lookup and an iterator over every level. One binary did 7,300 ops/s on data of the old limit, and 11,000 on reloaded data (on other machines). |
| A budget for rewriting packed values | Packing made uniform `HINCRBY` on 20,000 cached hashes of 3 KB three times slower: 104,000 to 33,000 a second. My first guard (commit ab217d2) only unpacked a value with an unapplied write, and missed this. With the budget it is 86,000, unpacking included. |
| Shared table boundaries | Under full load the directory ended at 2.70 and 2.76 GB instead of 3.23 and 3.20, and level 0 at 5 and 6 sublevels instead of 7 and 10. Throughput was within the noise. The same commit stops a late compaction from yielding, which was not measured alone. |
| Zstandard where it pays | See below. |

| Block size 4, 8, 16 KiB | Members of the players: ratio | Decoding µs | Hexadecimal values: ratio |
| --- | --- | --- | --- |
| Snappy | 0.65, 0.63, 0.62 | 1.8, 2.0, 4.2 | 1.02, 1.01, 1.01 |
| Zstandard level 1 | 0.62, 0.60, 0.59 | 3.4, 3.3, 10 | 0.57, 0.56, 0.56 |

Zstandard writes at 160 MB/s and Snappy at 430. So the last level samples both, and blocks stay at 8 KiB. Tables that move down without
being rewritten keep Snappy.

## Results

One shard on three virtual machines of 4 cores, `--memory 512MiB`, about 800 MB of page cache. Two such shards shared one client. The same binary varied by 40% between
runs. Each row used the same machines for all three systems, but these are **single runs, one after another**, except where a range is given.
Kvrocks 2.14 had 4 workers, strict script keys, a block cache of 256 MB and no sync. It gave 2 to 8 wrong answers in each skewed run; slotkv gave none in any run.

Closed loop with 512 connections (256 for Kvrocks's mixed row), 30 to 60 s uniform and 15 to 20 s with Zipf 1.0, with compactions. Cells are uniform ops/s, skewed ops/s, and the load in MB/s.

| Shape | Now | 94888bb | Kvrocks |
| --- | --- | --- | --- |
| mixed | 13,400 to 16,900 (4 runs); 18,500; 52 | 7,500 with timeouts; 10,900; 23 | 8,300; 10,500; 18 |
| hash (before the yield) | 13,800; 19,300; 52 | 9,200; 15,700; 14 | 6,800; 9,200; 42 |
| strings | 10,800; 14,300; 87 | 6,800; 13,200; 82 | 7,800; 9,100; 88 |
| collections | 13,900; 18,400; 57 | invalid (the script was not loaded); 10,400; 17 | 6,200; 8,100; 7 |

| Target | Result |
| --- | --- |
| 70% of the cached capacity | **Missed.** By the target's definition (p99 within three times that at low load) it is about 8,000 against 14,000 ops/s, or 57%. The p99 was 17 ms at 3,000, 49 at 8,000, and 58 and 132 at 10,000; 12,000 was overloaded in both runs. In a closed loop it is 13,600 against 21,900, or 62%. |
| twice Kvrocks | In a closed loop 2.0 for hashes and 2.2 for collections, but **1.6 to 2.0 for mixed and 1.4 for strings**. Kvrocks's open-loop capacity was not measured. |
| load as fast as Kvrocks | Met, or equal for strings. Compaction now limits it. |
| disk at most 0.7 of the data | **Missed.** The live data take about 0.68 (they compress by only 1.6 to 1.8). With overwritten values the store was 0.74 to 0.87 after a minute of traffic, and up to 0.99 under sustained overload. |

Small keys on the same machines, alternating, three runs, in thousands a second:

| Load | Now | 94888bb |
| --- | --- | --- |
| SET at pipeline 16, keys of three times the cache | 103, 101, 105 | 39, 47, 47 |
| the same, cached | 196, 216, 217 | 214, 150, 207 |
| GET at pipeline 16, cached | 298, 402, 387 | 305, 199, 275 |
| Lua purchase, cached | 25, 31, 26 | 22, 16, 20 |

## Not done

- Device reads and compaction are what remains of the gap to cached data. A smaller level above the last would save about 0.08 of disk for
  15% more compaction, by arithmetic only. An idle store does not compact its overwritten values away.
- A collection above 4 KB is listed through Pebble's iterator over every level.
- The hot slot of 80,000 writes a second was not migrated with keys beyond the cache.
