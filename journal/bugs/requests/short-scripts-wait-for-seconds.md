# If short scripts overload many slots, accepted requests take seconds

**Found by** an independent check of the scheduler. Release 0.3.0 has it too.

**Symptom.** 1,500 connections repeated a script of 4 ms on 150 hash tags of one slot, on a leader with two processors. Accepted requests took a median
of 4.5 s and up to 12 s, instead of being refused after 400 ms.

**Cause.** A script of over 1 ms, and each request that waits for its tag's lock, suspends its turn. Hundreds of further requests then started, because the limit
of `mayStart` follows `--memory`. They shared one processor while they held their locks, and a started request was never refused. The same load on 5,000 keys of all slots took 16 s.

**Tried.** A limit of 64 started requests gave, in one run, a median of 0.8 s, a maximum of 2.5 s and about 18% fewer completions. It was not kept:
it also limits a slot's held requests at a cutover, and its reads on followers.

**Tried and reverted** (14e966db). At most eight runs of one script share each processor, on leaders and followers. A further run releases its locks before the script starts, and waits until
400 ms after its arrival; those of the least busy slots go first. It is then refused if over 256 requests are queued or started, and otherwise runs. The limit is for each script, so that
no other script or command waits for it.

One run of 6 s for each cell, with `GOMAXPROCS=2` on a shared machine:

| Connections, keys | Accepted requests before: median, maximum | After |
| --- | --- | --- |
| 1,500, 150 tags of one slot | 5.1, 10.3 s | 0.35, 0.52 s |
| 1,500, 20 tags of one slot | 2.7, 3.5 | 0.42, 0.70 |
| 1,500, one tag | 0.54, 1.3 | 0.41, 1.3 |
| 1,500, all slots | 4.5, 15.9 | 0.44, 0.60 |
| 5,000, all slots | 6.0, 22.9 | 0.45, 0.71 |
| 1,500, 150 tags, five times the work | 18.6, 30.6 | 0.57, 0.97 |
| 1,500, 150 tags, `EVAL_RO` on a follower | 4.0, 8.8 | 0.43, 1.1 |
| 200, 150 tags | 0.77, 5.6 | 0.92, 3.4 |

With 256 requests or fewer nothing is refused, which also applies to the end of each run. Runs of many different scripts, and other long commands, have no such limit.

An independent check found that it refused requests that cause no overload: over 90% of the runs on idle tags of a hot slot, and 90% of a script's cheap runs beside 12 long ones.
Without the limit all of those were served. A refused transaction also left ioredis with a lasting `NOSCRIPT`. A further attempt must rank waiters by tag, postpone a run only once it needs
a processor, and keep the scripts of a refused transaction.

**Fixed** by a [gate for each script and slot, and a second one for each script](../../script-overload.md).

Runs of over 40 ms left the second gate without a limit, and piled up. Their number is now [bounded](../../script-overload.md#limits), and the excess is refused after 400 ms.

**Test.** `TestScriptsOfOver40MillisecondsThatOverloadManySlotsDoNotPileUp`, `TestScriptsThatOverloadASlotAreAnsweredOrRefusedInTime` and `TestScriptsThatOverloadManySlotsAreAnsweredOrRefusedInTime`.
