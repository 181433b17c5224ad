# T1 with 16 MB a cutover: three guesses, none right

[cutover-stall.md](cutover-stall.md) has the trace that followed, and the causes.

## Problem

With about 1 MB a cutover, the slowest operation of 100 cutovers took 14 ms. With the comparison's 16 MB a cutover it
took 79, 86 and 114 ms, against 36, 72 and 62 at `baseline` and 34, 10 and 12 for Redis. The longest hold was 8 to
31 ms, so the worst stalls are outside the hold.

## Method

Nine 8-core virtual machines each ran the current build and one variant, five in one order and four in the other:
two shards on six cores, 15,000 ops/s, 40 cutovers of 2,000 slots with 16 MB. Their disks are slower than the one of
the comparison, and the machines differ by 2x, so only the pairs count. The variants were one-line patches.

| Guess | Variant | Slowest operation in ms, current / variant, on each machine | Variant better |
| --- | --- | --- | --- |
| Creating and deleting staged tables stalls the log's fdatasync | inline chunks below 32 MB | 58/87, 22/23, 61/51, 15/24, 39/37, 21/25, 24/20, 14/20, 45/35 | 4 of 9, at half the rate |
| Reclaiming the purged slots compacts the whole store | no reclaiming unless the disk is full | 48/53, 22/22, 32/24, 23/29, 35/51, 30/31, 17/16, 17/28, 28/47 | 3 of 9 |
| Deleting staged tables forces a checkpoint and a log truncation every 2 s | sweep every 60 s | 24/28, 23/20, 38/38, 21/23, 39/37, 37/28, 15/17, 17/15, 28/25 | 5 of 9 |

None was kept. The 80 to 114 ms stalls did not appear on these machines at half the request rate, so the experiment
may have missed their cause. What is left to test: CPU saturation (at 30,000 ops/s the traffic alone takes over three
of the six cores), garbage collection in the leaders, and the cold cache of the new owner, which is warmed only for
slots that are written often. A trace of one slow run on the comparison's machine should come before a fourth guess.
