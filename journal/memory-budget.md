# Charging every request's memory

**Problem.** At 94888bb only input buffers, finished replies, sorts and large scripts counted against client memory.
64 transactions with a `BITOP` of 50 MB took 5.1 GB at `--memory 1GiB`, 32 `KEYS *` took 1.7 GB, and a `SUNION` that
names one set 200,000 times took 1.7 GB at 256 MiB.

## Options

| Option | Result |
| --- | --- |
| A reservation in each handler, as sorts had | Rejected: 200 handlers, and the next one forgets it. |
| Estimating a request's memory before it runs | Rejected: it depends on stored data. |
| Charging all bytes that a request reads | Rejected: `BITCOUNT` reads 512 MB in constant memory. Only the largest value counts. |
| Waiting for memory inside the request | Rejected: it holds locks and memory meanwhile, so requests deadlock. |
| One meter, charged where all commands pass: `Txn` writes and reads, and the growth of `resp.Writer` | Chosen. Few commands need a charge of their own: those that open a cursor per key, sort, or build a payload. |

`Txn` unwinds on a refusal, as it does for an abort. The reply buffer cannot, because Lua would catch the panic, so it
drops the output and the refusal stays set until the request ends. The commit's counters and the replay of expirations
run without the meter, because half of either must not be committed. Scratch memory is refunded after each nested command;
otherwise a script's loop would add up to a false `OOM`.

A refused request releases everything, takes the semaphore of large writes and runs again. Writes above 256 KiB take a share
of that semaphore until their commit, and a `SET` above 2 MiB is written in parts.

`TestEveryCommandStaysWithinTheMemoryBudget` runs each command with 40 argument shapes on seven values, and bounds the live heap.
It found that `DUMP` (59 MB) and `ONCE` (122 MB) escaped a budget of 2 MB. Reading the code after that found `LPOS`.

## Results

Three replicas on one overloaded machine with tmpfs, one run each, so the latencies are upper bounds. "Other write" is the slowest `INCR` on another tag.

| Load | Peak resident size | Other write | Replies |
| --- | --- | --- | --- |
| 4 connections, `SET` of 32 MB | 855 of 1,024 MiB | 41 ms (was 0.5 to 1.6 s) | all OK |
| 64 connections, `SET` of 1 MB | 843 | 27 ms | all OK |
| 64 transactions, `BITOP` of 50 MB | 854 | 896 ms | 3 OK, 61 `OOM` |
| 64 scripts that write 50 MB | 935 | 436 ms | 3 OK, 61 `OOM` |
| 32 `KEYS *` on a million keys | 841 | 84 ms | 5 OK, 27 `OOM` |
| `SUNION` of 200,000 repetitions | 199 of 256 MiB | | the answer, in 0.3 s |
| `BITOP` of 60,000 keys; `MGET` of 1 GB | 199 of 256 MiB | | `OOM` in 0.1 s |

None had an election. These runs preceded the limit on executing connections.

## Clients that do not read

At 256 MiB, with socket send buffers of 64 KB:

| Build | 6,000 clients, GETs of 16 KB | 3,000 clients, GETs of 2 MB |
| --- | --- | --- |
| The meter alone | 271 MiB, an election | 784 MiB, an election |
| Refused requests free their buffer; connections wait while the budget is exceeded | 481, 479 | 867, 442 |
| A limit on executing connections; a step of 64 KiB | 168 | 506, an election |
| A stream does not copy its first part, which is smaller under pressure | 236 | 344, an election; 238 |
| A scanner's read-ahead is charged; connections wait near the limit | 159 | 201 |

My wrong guess was that the stalled writers held the memory. The heap profile showed thousands of connections in the middle of
executing, each with a stack, an input buffer, a value and a reply that were too small to be charged. A plain semaphore
for them would let one locked key stop every client, so the wait ends after 2 s, and a connection that flushes leaves the count.

## Small requests pass the storm

With one queue at the gate, another client waited behind the whole storm. The setting is that of the last table, on a machine
with a load average of 10 to 25. The figure is the slowest `INCR` of a client that sends one every millisecond, in ms.

| Build | 6,000 clients, GETs of 16 KB | 3,000 clients, GETs of 2 MB |
| --- | --- | --- |
| One queue | 1,132, 1,103 | 2,065 |
| New input first; a full batch or a refusal yields to the low priority | 134, 326 | 966 |
| The piece of a stream is charged before it exists; a stalled write counts 256 KB | 522, 220, 193 | 635, 900 |
| A request that has passed others may reserve nothing; no grace 25% above the budget | 246, 145 | 548, 695 |
| Reads count as having passed others from 128 executing connections on | 318, 193 | 173, 997, 179, 512 |
| `GET` reserves its buffer before it reads a chunk | 268, 198, 310 | 65, 1,555, 79 |
| The low priority stays paced after its timeout; a refused request does not wait while 128 others execute | 199, 173, 178 | 49, 48, 23 |

In the last row p99.9 is 7 to 20 ms, and the resident size at most 200 MiB. Its immediate `OOM` could also hit an ordinary burst, so such a
command now queues at the gate again for up to 2 s. That gave 97, 153 and 145 ms with GETs of 2 MB at a load average of 60.

I first wanted to rank connections by their history. That fails for the realistic case, application servers that pause: their
connections were all well-behaved a moment ago. So the request decides, as in a multilevel feedback queue. A command that
yields has had no effect, and is parsed again from an input buffer that has shrunk to its size.

My second wrong guess was that the budget still closed the gate. A goroutine dump showed 640 readers of one value in a convoy on
the slot's cache mutex, while the collector ran continuously.

## Large buffers

64 scripts of 50 MB allocated 5.1 GB for 200 MB of committed effects, because `append` grows a large buffer by a quarter. Each copy also
delayed the collector's pauses, for all goroutines. With doubling and copies in pieces, the slowest other write fell from 295 and 166 ms to 90
and 50 ms. An input buffer now ends at the announced size, and a large allocation waits for a collection if the heap is at its limit.

A stream kept the highest charge of its request, including a view that had been discarded: 4.2 MB where 1.7 are held. It now keeps
what it holds, so its test has the bound of 2 MiB again.

`KEYS *` still delayed others, for two reasons that were measured only together: its reply was copied in one piece, and its visits
of small slots each counted their steps from 0, so they never reached the CPU scheduler.

## On an idle machine

Three replicas share six cores of 32, on tmpfs. The probe sends an `INCR` on another tag, and the next 1 ms after its reply. Ranges are of six runs, and none had an
election. The runs preceded the last change of the gate.

| Load | `--memory` | Peak resident MiB | Probe's p99.9, ms | Its maximum, ms |
| --- | --- | --- | --- | --- |
| 64 transactions, `BITOP` of 50 MB | 1 GiB | 781-835 | 20-66 | the same |
| 64 scripts that write 50 MB | 1 GiB | 868-922 | 20-36 | the same |
| 4 connections, `SET` of 32 MB | 1 GiB | 846-853 | 8-19 | 8-41 |
| 64 connections, `SET` of 1 MB | 1 GiB | 845-851 | 9-27 | the same |
| 32 `KEYS *`, before that change | 1 GiB | 857-881 | 65-201 | 71-261 |
| 32 `KEYS *` | 1 GiB | 851-856 | 14-21 | 16-25 |
| 6,000 clients that do not read, GETs of 16 KB | 256 MiB | 203-206 | 12-91 | 246-431 |
| 3,000 clients that do not read, GETs of 2 MB | 256 MiB | 214-217 | 12-55 | 33-198 |

The probe is a closed loop, so one stall is one sample, and an open loop would show a p99.9 near the maximum.

## With the scheduler

The scheduler replaced the gate. These runs shared a machine with a load average of 35 to 200, so the latencies are upper bounds.

**Clients that do not read**, at 256 MiB. Each latency is one run.

| Kernel's queue for a client | 6,000 clients, GETs of 16 KB: peak MiB; slowest other write | 3,000 clients, GETs of 2 MB |
| --- | --- | --- |
| Send buffers of 64 KB | 180-183; 38, 24, 23 ms | 184-186; 19, 43, 32 ms |
| The default send buffers of 4 MB | 197-200; 532 ms and a refusal, 376 ms | 198-200; 96, 96 ms |
| The default, with `TCP_NOTSENT_LOWAT` of 256 KiB (2510635) | 186-191; 54 ms, and 293 at a load average of 170 | 185-188; 28, 51 ms |

The earlier tables all used small send buffers, which hid the second row: a write blocks, and is charged, only after the kernel has taken 4 MB
for each client. The option did not slow GETs of 300 KB or 4 MB on loopback in three alternating pairs; it was not measured over a network.

**Waiters starved the lease.** Input up to 256 KiB needed no claim until three quarters of the budget were in use, and a request kept it while it
waited for a claim. 40 transactions of 1 MB so left the holder of the lease 2 of 8 MB, and it got `OOM` in 2 of 32 runs, or in every run if the clients paused after 256 KiB.
Such input now needs a claim from an eighth of the budget on (c1ca7f5).

**Transactions of small values.** The figure is `--memory` (512 MiB) over the keys and values of the smallest refused `MULTI`, with keys of 10 bytes.
The last column is the peak of 64 scripts or transactions of 50 MB at 1 GiB with a full cache, in six runs.

| Build | 1,000 B | 100 B | 20 B | Peak MiB |
| --- | --- | --- | --- | --- |
| A slice header for each argument; effects count three times, and 144 bytes a write | 16 | 24 | 49 | 917-1,029 |
| Arguments behind varints; spilled effects count twice, and 96 bytes a write (ca1adf5) | 13 | 17 | 30 | 1,023-1,199 |
| The buffer of spilled effects grows by half, and counts 2.5 times (a724165) | 15 | 19 | 33 | 956-1,012 |

The second row was my wrong guess. It covered the live heap after a collection, and passed with an empty cache, which leaves the heap room that no budget owns.
But a buffer that doubles holds three times its length while it is copied. The queue and the charge were measured only together; by
calculation the queue alone gives 23 and 42.

A factor of 20 for values of 20 bytes would allow 150 bytes a `SET`. The queue holds 45, the effects at least 44, the write set's element and hash index
about 70, and the list of modified keys 38. So the manual states both factors instead.

## Not solved

- With a full cache, the largest transactions bring the resident size within 2% of `--memory`.
- `RESTORE` charges twice its largest compressed string before it expands it. Not charged: a follower's copy of a forwarded reply.
- The test runs commands as nested ones, which needs the most memory, so it does not cover streams or writes in parts.
