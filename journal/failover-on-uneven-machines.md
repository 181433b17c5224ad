# Failover on uneven machines

Three findings under load led to this. One machine won both elections in 22 of 24 losses of a zone. A leader behind a congested link stayed for 4 to 10 s.
And without a zone, a starved follower was in every quorum. [The design page](../docs/design/failover.md) has the resulting rules.

All real runs here shared their cores with builds, at a load average above 100 on 32 cores. They are single runs unless stated, and differences below a factor of three are noise.
The stress model has three machines of half a core, six shards, and 11,200 operations a second.

## The successor

| Option | Result |
| --- | --- |
| A log entry names it | Not built. It would be durable, but a heartbeat restores it within 200 ms of a restart, and a hint must not cost a commit. |
| The other follower waits 100 ms | Not built. The followers' timeouts differ by up to a tick, so the wait decides nothing. |
| The successor ignores two pre-votes and campaigns at once | Chosen. With the leader gone, the other follower needs its vote anyway. |
| A winner with a longer log learns of the successor from its pre-vote | Failed in 3 of 20 seeds: the pre-vote and the vote use different connections. The claim now rides on the vote. |

## A congested leader

| Signal | Why not, or why |
| --- | --- |
| A follower's round trip to the leader | It includes the leader's wait for a processor, and misses a backlog on the connection of the appends. |
| One-way delay of the leader's pings | Chosen. The clock offset is the least transit time, bounded by the reverse direction. |
| The same, without the timers' lateness as a reference | A leader at 1.5 times its CPU capacity was deposed in the simulator, because it waited between the stamp and the write. |
| The controllers as the third reference | With one machine in each zone, both ends see one prompt and one late controller. |
| The kernel's round trips of all other connections | Chosen. Below 50 ms it is ignored, because a delayed acknowledgement takes 40. |
| With a peer down, the follower complains and the leader transfers | The complaint waits in the queue: 45 of 60 seeds took over 1.5 s more. The leader now judges itself. |

| Stress model, a link of 20 Mbit/s for 10 s | New leaders after | Bad operations |
| --- | --- | --- |
| 0.6.0, measured earlier on faster cores | 4 to 10 s | 14,834 to 20,004 |
| Three replicas, three runs | 0.85 to 1.05 s | 45; 336; 113 |
| A peer down | 1.1 to 1.4 s | over 100,000; the machine was overloaded before the fault too |
| A peer down, and only the output limited | 1.2 to 1.3 s | 11,893; the controllers moved leaders back to the congested machine |

With a peer down, the request to campaign and the vote each pass the queue, so a late start costs twice. The election in the simulator ended after more than 1.5 s in 5 of 20 seeds
with a period of 400 ms, in 3 with 250 ms, and in none once that period counted from a delay of 20 ms.

**With a peer down, that link is too slow for any placement.** After the transfers it received 19 to 20 Mbit/s of log for 6,500 operations a second, and sent 1.
The offered load needs about 32. As a leader the machine receives the same values from the routers. Compressing the appends would not close the gap:

| Entries of small players, 2 to 36 KB a message | Ratio | µs for each KiB |
| --- | --- | --- |
| S2 | 1.15 to 1.30 | 1.0 to 1.4 |
| Zstandard, with one window for the connection | 1.42 to 1.44 | 8 to 16 |

## A starved follower

One shard without its third replica. A real-time thread takes 65% of the follower's core, in bursts of 13 ms.

| Change, by itself | Load | Without | With |
| --- | --- | --- | --- |
| The apply and compaction yield to the log, until a lag of 1 s | 6,000 `SET` of 1 KB a second; p99 in ms | 125; 89; 67; 172 | 81; 67; 74; 721 |
| The leader paces its writes, up to 25 ms | 2,000 operations of players a second; the follower's share of a core | 5.4%; 4.7% | 2.6%; 3.7% |
| | the same; median and p99 in ms | 8 and 24; 7 and 24 | 21 and 50; 15 and 45 |
| | the same with the third replica; median in ms | 2.9 | 2.7 |

- **Yielding gained nothing beyond the noise,** and nothing in the simulator. The run of 721 ms suggests that it let the lag grow until the leader was limited, so it now ends at 200 ms on every follower.
  It was not measured with data beyond memory, where compaction is heavier.
- **Pacing trades latency for CPU time.** Five followers on a machine with a third of a core leave its one leader about twice as much. Its effect on the bad operations of a zone's loss was lost in the noise.
- **The limit on the leader** first began and ended at a lag of 1 s, estimated from the count of entries. The lag then reached 2.2 to 3 s, because a limited leader's entries differ in size, and each end let a burst through.
  It now counts bytes and is proportional to the lag.
- **A successor that lags limits nobody.** A hint would otherwise cost availability.
- **A follower with a slow disk synced once for each read,** which under TLS is one message. Beside a leader that committed without it, its socket fell seconds behind. It then took that input for heartbeats, and refused pre-votes for 4.5 s.
  It now writes on the reading goroutine only while its socket is empty. With syncs of 20 ms on one of three machines and a paused zone, at 5,000 operations a second, 0.6.0 had 12,765 bad operations and this round's build none.

A zone's loss beside a starved machine still costs thousands of operations in the stress model, at 8,400 a second: 9,283 in one run of 0.6.0, and 7; 1,129; 1,734; 2,721; 4,953; 6,433 and 39,210 in seven later ones.
In the traced run the failures were on the healthy machine, whose backlogged leader shared its core equally with five other nodes.

## What was deleted

The verdict `slow_cpu`, the transfer for late ticks, and their three rules for overload. The controllers move leaders by CPU time, so while they are down, a starved leader stays.
