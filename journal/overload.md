# Overload: queue before the read

## Problem

An open loop over 256 connections overloads only the client, whose queue takes the excess. Many connections overload
the server. With 4,096 at pipeline 16, SET fell within four seconds from 297,000 to about 60,000 a second, and the
slowest operation took 5 s. There was no election and no wrong answer.

The leader was collecting garbage continuously. At 16 MB of uncommitted effects it held each write, and a held
connection kept its input buffer, its execution memory and a grown stack, while the overlay grew in every slot. The live
heap reached the memory limit. Each commit also woke all held requests, and every delayed command entered the slow log.

## Options

| Option | Result |
| --- | --- |
| A lower limit for holds | Not built: it holds more connections, each with its buffers. |
| Refuse the excess | Not built: stock clients fail, or replay their pipelines. |
| **Queue connections before they read**, from 4 MB on | Chosen. A queued connection has no buffer, only the first waits for a commit, and the order is fair. |

Busy machine, tmpfs, 4,096 connections at pipeline 16:

| | 1,000 SET/s | Slowest half second | p99 ms | Maximum ms |
| --- | --- | --- | --- | --- |
| before, two runs | 178, 128 | 61, 38 | 1,081, 1,401 | 2,507, 5,276 |
| after, one run | 358 | 269 | 254 | 270 |
| after, on an idle machine with ext4 | 388, 410, 414 | 304, 332, 327 | 241, 208, 242 | 260, 216, 317 |

16,000 connections got 306,000 a second, and every operation took about a second: its share of the queue.

## Cost

Reads and `PING` wait in the same queue. A read would have waited for the same commits anyway. If commits stall, the
queue opens after 200 ms, so that holds, redirects and status commands work as before.

This queue is replaced by [the scheduler](scheduler.md); e6dd6b0 holds it.
