# The uneven model, and the baseline of 0.6.0

## Problem

With 240 shards, 0.6.0 was as slow as its slowest machines. No test in the repository had unequal machines, and the load generator distorted the large run:
its clients covered 4,363 slots, loaded them in the same order, put all leaderboards into five slots, and collapsed on a starved machine.

## Decisions

| Question | Choice | Why, and what failed |
| --- | --- | --- |
| One harness or two | The model runs the many-hosts steps in network namespaces. | Every run of the model rehearses the large run. It replaces `zone_loss.sh`. |
| Slots of the records | Rounds of one record for each slot, in steps of the golden ratio | A hash leaves 30% of the slots empty with 20,000 players. |
| A refusal at go-redis | Not applied, unless a connection of that client broke during the operation | go-redis resends after a broken connection, so its last error alone would make a right server look wrong. |
| A late generator | It yields to the operations in flight, and after 2 s counts its backlog as failed. | A shorter limit would turn good operations into bad ones. The gain in goodput was not measured. |
| Resuming a load | The manifest counts the leading players that are loaded. | A lower count is always safe, so checkpoints need no order. |
| The start of the drain | Planned 8 s early, paused, and resumed 0.5 s before the fault | A command 1 s before the fault was too late: in six runs of 24 shards, the plan was created 3 to 9 s after the fault. A small plan also ends within a second. |
| A slow disk | strace delays the syncs. | It needs no device or cgroup, but costs CPU time, and misses a log that uses `O_DSYNC`. |
| The generator's cost | Left as it is | It is 110 to 160 µs for an operation of small players. About half of a profile is in the kernel. The clients of the model stay 21% idle or more. |

## Baseline: 5ccf122e

One virtual machine of 32 AMD EPYC cores: 24 shards on 12 servers of one core, and four clients of five cores. The load generator is that of cb0d0493.
Zone a is paused for 20 s. The configurations alternated, and the table has all 16 runs. **No answer was wrong, every record was read back, and `slotkv verify` passed in each.**

```sh
test/scale/uneven_model.py --binary old/slotkv --bench-binary bin/slotkv --players small --rate 48000 --slowness cpu
```

| Players; ops/s | Servers | Bad operations | Steady + outage + return | p99 before the fault, ms | Longest write, s | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- | --- |
| small; 48,000 | equal | 138 | 0 + 138 + 0 | 16 | 1.6 | 1 |
| | | 262 | 0 + 262 + 0 | 12 | 1.6 | 26 |
| | | 10,747 (late drain) | 543 + 10,204 + 0 | 225 | 2.0 | 432 |
| | two starved | 5,880 | 117 + 3,537 + 2,226 | 285 | 1.7 | 1 |
| | | 15,437 | 929 + 10,591 + 3,917 | 444 | 1.9 | 158 |
| | | 16,730 | 2,071 + 9,314 + 5,345 | 377 | 1.9 | 57 |
| small; 72,000 | equal | 0 | | 12 | 1.5 | 1 |
| | | 36 | 0 + 36 + 0 | 31 | 1.6 | 13 |
| | | 5,629 (late drain) | 0 + 2,807 + 2,822 | 59 | 1.8 | 85 |
| | two starved | 45,785 | 11,812 + 21,114 + 12,859 | 561 | 2.1 | 0 |
| | | 80,655 (late drain) | 28,254 + 41,857 + 10,544 | 602 | 2.1 | 52 |
| | | 102,227 | 3,620 + 65,384 + 33,223 | 416 | 2.2 | 8 |
| full-size; 24,000 | equal | 0 | | 24 | 1.5 | 1 |
| | two starved | 4,514 | 81 + 2,452 + 1,981 | 259 | 1.8 | 1 |
| | | 5,447 | 2,698 + 442 + 2,307 | 692 | 1.8 | 19 |
| | | 15,649 | 960 + 13,630 + 1,059 | 590 | 1.8 | 47 |

The last column is summed over the 32 cores. Results worsen with it, so compare versions alternately. In the runs with a late drain, the controllers resumed the plan 0.2 to 11 s after the fault,
and their leader was not reported in zone a. The clean rate was not measured at this size.

Six earlier runs, whose drain began after the fault, had in the order of the table 5,547, 19,855, 2,016, 30,504, 0 and 17,484 bad operations.

**Equal machines are not clean here,** although a first prototype of the model had no bad operation on them at either rate. This model adds TLS between peers, a bridge, and the loss of the controllers' leader.
Which of these matters was not traced. On a quiet host the failures are refusals during the outage, and the longest writes of 1.5 to 1.6 s are close to the router's timeout of 1.8 s.

## Where the time goes

This is the full-size run with 4,514 bad operations: 9,600 players, 2.9 GB. Shares are those of the servers, and "other" is the neighbor. The data is in a tmpfs, so no time is spent on disk.
The limits assume a link of 1 GB/s and a round trip of 0.05 ms. They ignore CPU time, which is what binds in this model.

| Phase | Limit | Half | 90% | Last | Computing | Sending | Other | Idle | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Formation | under 1 s | 1.2 s | 1.2 s | 1.2 s | 53% | 4% | 0% | 43% | |
| Load of 716 MB into each server | 0.7 s | 9.0 s | 9.0 s | 9.0 s | 83% | 4% | 0% | 13% | The servers' cores |
| A request before the fault | 0.1 ms | 3.1 ms | 19 ms | 99%: 259 ms | 68% | 13% | 10% | 10% | The starved servers: 98 and 28 ms a command |
| A request in the outage | 0.1 ms | 7.4 ms | 50 ms | 99%: 594 ms | 66% | 10% | 15% | 9% | The same: 107 and 49 ms |
| A request after the return | 0.1 ms | 5.1 ms | 53 ms | 99%: 610 ms | 63% | 11% | 10% | 15% | The same: 200 and 139 ms |
| A plan of 203 MB | 0.1 s | 33.9 s | 36.3 s | 36.3 s | 52% | 9% | 10% | 29% | It lasted through the outage, and 16 s beyond. |

Before the fault, an operation cost the nodes 391 µs, the routers 192 and the generators 215. With small players at 72,000 ops/s on equal machines, the same costs were 117, 90 and 113 µs.
