# Large commands: key locks, bulk lookups, range reads and backup

All figures are from six cores of a 32-core virtual machine whose other cores were busy (load average 15 to 20), with
servers and client on those six and data on tmpfs. The same binary varied by up to 2x. Runs alternate; all are listed.

## A build locks its keys, not its slot

| Option | Verdict |
| --- | --- |
| A lock table that each command consults before it runs | Scripts use undeclared keys, and every command would pay. |
| Run the build on a frozen view, outside the lock | It reads its own sorted runs and pages, which a view does not hold. |
| **Release the lock at each spill; discard and repeat a command whose modified keys are locked** | Commands were already repeatable, for holds. Without a build it costs one atomic load. |

Reads of the build's keys need no lock, because the build takes effect at its last entry. A part must be submitted
before the lock is released, or another command would allocate the same version. Intersections can read millions of
members without any effect, so reading yields too.

`ZUNIONSTORE` of two sets of 667,000 members into one of a million, with `INCR` on another key of the slot every 5 ms:

| | Union, s | `INCR` p50, ms | `INCR` maximum, ms |
| --- | --- | --- | --- |
| 77fc1be | 5.2, 9.6, 10.8 | one command | 5,036, 9,343, 10,527 |
| key locks, appends, reused buffers | 6.6, 6.8, 4.4 | 8.7, 8.9, 5.7 | 303, 206, 35 |

The sort of each 8 MB run still holds the lock. The maxima of 200 to 300 ms were not traced. Yielding every 8,192 members
gave a median of 11.5 ms (one run); it is 2,048 now. The union's own gain is within the noise of these runs. Its profile is
flat: reading the inputs 20%, sorting and merging runs 35%, the tree 20%, copying effects 20%.

## Loading a large sorted set

At 4 million members, 72% of `ZADD` was the lookup that finds a new member absent, which opened a table at each of about
eight levels, and 21% was the tree. Seconds for 2 million members, each row adding to the one above:

| Change | Runs |
| --- | --- |
| none | 24.3, 29.5, 23.5 |
| look a command's members up in key order, on up to four shared iterators | 17.9, 21.4, 18.9 |
| append to the last leaf without a search | 16.4, 20.9, 16.4 |
| keep absent keys in the transaction instead of the cache | 10.0, 12.7, 12.3 |

The guess that sharing an iterator would halve the CPU of a lookup was wrong: it stayed near 9 µs, in cache misses on
the bloom filters of each level, and the gain comes from running in parallel. Filling the cache with absent keys looked
minor in the profile and was the largest gain.

The first full-size load then fell from 92,000 to 40,000 members/s at 13 million, where the last level's filters are
switched off and each new member reads a data block. In a batch, several keys share each filter, so batches now use
filters while they fit in the whole block cache: 92,000/s held to 30 million (one run each; the first was stopped at
18 million). Above 40 million keys at 512 MB the slower rate returns. Fewer bits per key at the last level would move that
limit, and were not tried.

## Range reads on a slot with many dirty records

An iterator sorted the dirty members of all values of its slot, and a view of a dirty slot waited for a checkpoint. The
list of a layer's records had 28 spare bits, of which 16 now hold a hash of the value's prefix, so one value's records are
selected at memory speed. An index per value would rescan the list for each of many small values, so the layer switches to
the shared index once the scans have cost as much as building it.

Milliseconds for 50,000 elements in `test/commandtiming`, first read and repeated read:

| Command | Before | After |
| --- | --- | --- |
| `LRANGE 0 -1` | 283, 343, 493; 201, 181, 181 | 46, 36, 42; 24, 16, 17 |
| `ZRANGE 0 -1` | 224, 228, 233; 198, 223, 237 | 33, 51, 41; 16, 12, 12 |
| `HGETALL` | 350, 355, 357; 166, 200, 164 | 98, 91, 105; 55, 41, 56 |
| `SMEMBERS` | 380, 333, 376; 256, 223, 232 | 85, 71, 77; 45, 46, 44 |
| `BITOP XOR`, 800 KB | 4.7, 5.6, 3.3; 5.1, 5.9, 3.4 | 4.6, 4.0, 5.2; 3.5, 4.9, 6.0 |

**`BITOP` did not improve.** Its profile showed allocation of effect buffers, but neither tripling nor pooling them
changed its time measurably. Its 800 KB result is replicated and logged three times, where Valkey replicates 30 bytes of command.

## Backup

The client spent most of its time decoding base64 inside JSON, while the node was idle. Pages now follow their JSON
header as raw bytes, and are fetched while earlier ones are written; the two changes were measured only together. 516 MB on
one shard, the final check included: 13.6, 12.9, 15.6 s before, and 3.0, 3.8, 4.3 s after. Restore still sends JSON.
