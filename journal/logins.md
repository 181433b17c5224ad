# Logins

## Problem

A login reads a whole inventory. It is 0.5% of the operations, and was about a tenth of a leader's machine at e6dd6b0. The setting, the
method and the totals are in [storage-cpu.md](storage-cpu.md).

| Shape | Request | CPU ms at e6dd6b0 | Cause |
| --- | --- | --- | --- |
| hash | one `HGETALL` of 2,000 fields | 3.3 | Pebble's iterator allocates a cache entry for each block. The scanner copied three batches, and sought every level for each. |
| collections | a pipeline of 300 commands | about 7 | 300 lookups in hash order over 45 blocks, so each block was read and decoded about seven times |
| strings | one `MGET` of 36 keys | 2.0 | a lookup for each string and each chunk |

## The keys of a hash tag

| Option | Result |
| --- | --- |
| A cache of decoded blocks, for regions of a table that were read twice (commit effc01a) | 15,029 ops/s with it and 15,240 without (standard error 400). Blocks for each miss fell from 1.0 to 0.82, where I expected 0.6. |
| Read the tag's range into the record cache after some misses (50bb99a) | 17,628 against 17,127 ops/s (500), and 182 against 186 µs of the machine |
| The same, and the uncached keys of a pipeline count in advance (5abf0d3) | Chosen. Misses for each operation are 1.33 without any load, 0.87 with the second row and 0.83 with this one. The longest operation fell from 5.1 s (1,024 connections) to 0.4 to 0.7 s (512), in separate runs. |

I had computed that the block cache would come within 0.5 ms a login of the range read, and preferred it because it cannot return a stale
value. That ignored the queue. Each device read ends a connection's turn, so on a busy leader a login lasts hundreds of milliseconds, and the
other logins evict its blocks. The same mistake recurred in the second row: the misses of one login were further apart than the window in which
they count. Some logins loaded their tag late or never, which probably explains an operation of 5 s. I first
estimated them at half, as the commit's message says; the counts of misses show less than a tenth.

The rule is that of ski rental. A tag is loaded at its 4th, 8th, 16th or 32nd miss if it stores at most 48 KiB for each. The misses must fall
in a window of all recent misses, whose length is proportional to the cache. Without it, uniform traffic over tags that exceed the cache would load
each again and again. With it, the tags that uniform traffic can load fit half of the cache. A pipeline counts only distinct uncached keys, so
16 commands on a wallet do not load the inventory.

## Scans

Package `pointread` already had the tables and their indexes, so it got a forward cursor (af2e757). That reuses one buffer for each level and
reads ahead exactly to the range's end. A listing then reads the iterator directly (b46cdff). Together: 17,628 against 16,724 ops/s (500), and 182
against 192 µs. They were switched together, so neither has a figure of its own. A hash login now takes 2.0 ms, of which 0.6 is in the kernel.

The cursor declines a range that a range delete overlaps, and any backward move. Pebble's iterator stays for those and for snapshots, which
need its pinned state anyway.

## Not built

- An exact read-ahead for the chunks of a large string. They are 3% of the leader's CPU time, and I estimate a third of that as the gain.
- Skipping the record cache for a loaded tag. Filling it is a sixth of the load, and it is what carries a login across its turns.
