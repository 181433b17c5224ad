# Removing optimizations that showed no gain

**Problem.** Several tweaks had been kept although their own measurements were within the noise. Commit 94888bb
holds all of their code.

| Removed | Evidence before | Removed in |
| --- | --- | --- |
| The peer socket's poll mode and its duplicated descriptors (`transport/socket.go`) | 120, 124, 125 against 119, 130, 130 µs ([go-scheduler.md](go-scheduler.md)) | 21c24fd |
| The time slice of 400 µs (`node/time_slice.go`) | never compared by itself ([cutover-stall.md](cutover-stall.md)) | 21c24fd |
| The pool of execution memory (`server/workspace.go`) and the reply writer's prefetch | 140, 116, 130 against 132, 113, 138 thousand SET/s ([write-path.md](write-path.md)) | 78be91c |
| The pause of compaction during an export | none | abb70a2 |

78be91c also splits `server.connection` (133 methods) into the read loop, the `client` that commands change and the
`replyWriter`. Only the last is lent to the goroutine that writes after a commit, and a `WaitGroup` ends the loan. I
considered a mutex that each side locks for itself, with `TryLock` in the writer. A writer of an earlier commit can
then hold it when the current one tries, so it needs spurious wakeups to lose no reply; I did not build it.

## Comparison

An otherwise idle machine with 32 AMD EPYC cores, alternating, with the load generator of 78be91c for both:
`slotkv bench compare --systems baseline --baseline BINARY --targets set-p1,set-p16,purchase-p1,get-p1,get-p16 --duration 5s`.
Thousands of operations a second:

| | 94888bb | 78be91c |
| --- | --- | --- |
| SET | 112, 128, 141 | 138, 142, 129 |
| SET, pipeline 16 | 483, 569, 626 | 494, 520, 516 |
| Purchase | 112, 93, 118 | 104, 100, 102 |
| GET | 257, 254, 250 | 219, 236, 253 |
| GET, pipeline 16 | 2,040, 2,028, 1,755 | 1,338, 1,727, 1,780 |

The medians of the writes lie inside the old ranges, although two are 9% lower. Those of the reads lie below them, so I ran the reads
on six commits in turn, six times for 3 s. Both loads ran at once on separate cores, which lowers all figures, and the machine became 25% faster
during the series, so compare within a column.

| Commit | GET, pipeline 16 | Median | GET, median |
| --- | --- | --- | --- |
| 94888bb | 1,381, 1,522, 1,583, 1,641, 1,771, 1,736 | 1,612 | 233 |
| ba09a4f, before the tag locks | 1,359, 1,420, 1,456, 1,611, 1,725, 1,797 | 1,534 | 236 |
| 312de9b, with them | 1,319, 1,283, 1,366, 1,635, 1,613, 1,613 | 1,490 | 229 |
| 1d0dc13, before the removals | 1,316, 1,255, 1,451, 1,539, 1,630, 1,734 | 1,495 | 232 |
| 78be91c, after them | 1,337, 1,269, 1,368, 1,555, 1,584, 1,712 | 1,462 | 223 |
| with the access tracker and the first [meter](memory-budget.md) | 1,235, 1,173, 1,349, 1,418, 1,575, 1,605 | 1,384 | 224 |

The removals cost pipelined GET between +2 and -6% in a round, with a median of 0, so nothing is restored. The tag locks cost a
median of 6% in a round, and the changes before them 2%. Unpipelined GET shows no difference beyond the noise.

A profile shows no single cause: locking and unlocking the tag take 3.2% of the leader's CPU, the clock reading under the lock 1.6%,
hashing the tag about 1%, and the access tracker 1.2%.

## Recovering the loss

| Change | Evidence by itself, as a share of the leader's CPU profile |
| --- | --- |
| **The overlay's address hints are restored** (65949dd). They went with 1144be9, which the comparison above did not isolate. | `Overlay.Add` under pipelined SET: 7.3 to 1.3%. A resident segment's arrays outgrow its inline storage, so the prefetch loaded the wrong lines. |
| The lookahead keeps the commands that it parses (0e0e246) | Parsing under pipelined SET: 2.0 to 0.8% |
| CRC16 takes four bytes in a step (0e0e246) | `HashKey` under pipelined GET: 2.2 to 0.9% |
| The access tracker samples a tenth while no lookup reads a table (10a0b21) | It was 2.0% under GET and 2.1% under pipelined SET |
| Profile-guided optimization, with a profile of five workloads; not kept | See below. The first build takes three times as long. |

Five alternating runs of 3 s on an idle machine, in thousands of operations a second:

| | 94888bb | 10a0b21 | 10a0b21 with the profile |
| --- | --- | --- | --- |
| SET, pipeline 16 | 475, 532, 540, 540, 533 | 566, 569, 433, 565, 604 | 545, 542, 536, 582, 552 |
| Purchase | 117, 116, 109, 112, 113 | 109, 107, 95, 104, 108 | 107, 108, 103, 109, 105 |
| GET | 281, 305, 296, 282, 304 | 248, 272, 238, 282, 257 | 260, 264, 249, 293, 314 |
| GET, pipeline 16 | 2,206, 2,031, 2,078, 2,016, 1,977 | 1,916, 1,874, 1,768, 1,864, 1,977 | 1,823, 1,897, 1,824, 2,046, 1,930 |

Pipelined SET has recovered. Purchases remain 5% slower, and reads 8 to 13%. I expected 5 to 10% from the profile, because the remaining
loss is spread over many small functions, and it gave nothing beyond the noise. I also suspected the followers' warming,
but their CPU time is unchanged. A read that skips the tag table would have to abort at each disk read to keep other tags
running, and can save at most the 2% that the table costs; it is not built.

Three alternating runs of 4 s at 3cc960d, which also has the [timing of requests](slow-requests.md) and direct system calls for peers:

| | 94888bb | 3cc960d |
| --- | --- | --- |
| SET | 120, 138, 131 | 116, 135, 128 |
| SET, pipeline 16 | 454, 581, 523 | 472, 524, 557 |
| Purchase | 97, 112, 103 | 95, 109, 103 |
| GET | 249, 289, 277 | 220, 253, 268 |
| GET, pipeline 16 | 1,706, 2,019, 1,807 | 1,609, 1,790, 1,853 |
| Longest write in 100 cutovers, ms | 30, 15, 10 | 29, 20, 13 |

Only GET's median is still clearly lower, by 9%. Each run of the new build took 22 s longer. I guessed that each of the 100 small
migrations takes 0.2 s longer, but at 10,000 ops/s a move of 11 MB takes 249 to 270 ms against 232 to 238. The rest is not traced.

## The search for 1,500 lines

The aim was a source that is 1,500 lines shorter. The first pass removed about 250. A second one, of about 20 minutes for each area, searched for repeated logic,
dead code, plumbing and tweaks without a gain:

| Area | Net lines without tests | Commit |
| --- | --- | --- |
| Commands and keyspace | -250 | 8b21705 |
| Command line and operator's tools | -164 | 6808362 |
| Storage | -111 | 42ac9aa |
| Controller | -64 | 93570c7 |
| Server and shard | -61 | c6962d9 |
| Raft | -58 | 519d776 |
| Migration and RPC | +3 | d022e4c |
| One fault injector for chaos and the consistency test, which moved code out of a test | +115 | ceab3cb |

So the total is about 840, and features have since added much more. The remaining candidates of a search for duplicates are import blocks and
structs of the same shape, and each remaining fast path has a measured gain. Of all removals, the address hints had to return.
