# Ten minutes on machines that other work shares

## The test

No write may take 500 ms in ten minutes at peak load with migrations, while other work takes 30% of every machine. Two shards ran on six machines of 4 cores, with 2.9 GB of
full-size players. On each core of all seven machines, the load generator's too, a real-time thread spun for 30% of the time, in exponential bursts of 10 ms on average.

```sh
slotkv bench --workload full-size --reuse --duration 30s --cutovers 60 --moving-slots 0 --cutover-interval 8s
```

That is harsher than it sounds. The shard holds about 8,000 ops/s on four free cores, so 6,250 is its whole capacity on the rest, and p50 was 25 to 130 ms. The machines' own hosts
stole further time, which I could not control. I ended each run by a signal, so the figures are those of the progress lines, and nothing was read back.

| Build | Minutes, cutovers | Host's steal time on the leader | Longest write during a move, ms | After one, ms | Moves over 500 ms | Median MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| Before the changes below | 10.7, 28 | 0 to 30% | 668 | 1,098 | 6 | |
| With the handover | 3, 7 | not attributed, at most 17% | 610 | 426 | 2 | |
| 7b6bb10, which also has the store's fix for many tables | 10.3, 27 | 0 to 2% | 885 | 326 | 2 | 64 |
| **b0dd080 with a threshold of at most 100 ms** | 10.3, 26 | 0 to 3% | 320 | 224 | 0 | 53 |

No run had an election. The progress lines omit the first 30 s, which had no migration.

## The pacer's threshold

In the third run every write above 330 ms fell into a move. The pacer calls a command slow at 1.6 times the baseline's p99.5, which was capped at 250 ms. Here that baseline
was above 100 ms, so a transfer kept its rate at latencies of which the longest write is a multiple. The cap is now 100 ms, and changes nothing for a node whose p99.5 is below 62 ms.
An urgent transfer is exempt as before.

The gain is not isolated: the last run also had other commits of that hour and another machine as the leader, and there was one run of each. A host that steals more than
about 10% on top of the 30% leaves less capacity than the load needs, and no pacing helps then.

## Steal time

The first run stayed below 400 ms for six minutes, and failed once the leader's host took 12 to 30% as well. Without the spinning threads, the same leader then had 38% steal time and a p99 of 600 to 1,000 ms. When it was killed,
a follower with 1% served the same load at 25 ms. The rule for a slow leader had not acted, because it needs ticks that are 200 ms late, and a hypervisor takes the processors in far shorter slices.

| Signal | Why not, or why |
| --- | --- |
| A lower bound on the lateness of ticks | The leader's own load makes them late too, and I had no data to choose a bound. |
| Commit latency | A follower has none to compare, and it rises with the load. |
| Run-queue delay of the threads | It would also see neighbors in the same kernel. But a follower has less work, so its share is not comparable, and nodes of one machine would trade leadership. |
| **Steal time of the machine** | The kernel counts it. All nodes of a machine see the same value, so none hands over to another there. |

A leader whose machine loses 15% of all processor time for three seconds hands over to a follower that loses at most 7% of the time in which it has work. The backoff of ten minutes applies, so a
group makes at most two such transfers in that time. I cannot inject steal time, so **only the simulation has exercised this transfer**. The thresholds come from the first run.

## Removed

The handover on steal time is deleted; e6dd6b0 holds it (`internal/raft/core/steal.go`). Steal time cannot be injected,
so no alternating comparison has shown a gain. It had a measured cost: parsing `/proc/stat` of 32 processors took 6% of an idle
node's CPU time.

## Overload is not a fault of the leader

With 10,000 connections and 150% of its capacity offered, a leader on two cores lost its leadership twice in 15 s, by `leader_silent` and
`slow_disk`. Its disk was fine: the goroutine that returned from `fdatasync` waited in the run queue. Each successor got the same load with a cold cache.

| Signal that the load explains a delay | Verdict |
| --- | --- |
| Requests are queued | They also queue behind a stalled disk. |
| The process uses CPU time | Right for late ticks: a starved process gets none. But 20,000 clients keep a leader with a stalled disk busy for seconds. |
| `runtime/metrics` of runnable goroutines | It takes a global lock on the path of the heartbeats. |
| **It uses CPU time and a goroutine that yields waits 10 ms, or it moves 4 MB/s on its disk** | Chosen for writes and applies. The yield measures the very queue that a finished system call joins, and a stalled disk moves nothing. |

A write or an apply of 10 s still ends the leadership, in case a fault hides behind load. The thresholds are estimates, not fitted.
With this and the request scheduler, the same run had no election. The two gains are not separated.

That was not enough for 720 nodes on one saturated disk: no single process was busy, some follower was always ahead by chance, and
two of six runs had 142 and 504 transfers, many of which timed out and forced an election. A follower now reports a write of
100 to 200 ms or a late tick for 3 s, and is no successor meanwhile.

One observation speaks for the deleted handover. On separate virtual machines it had moved leaders three times in 30 minutes. After its removal two leaders
stayed for 6 minutes on machines with 17% and 28% steal time, at a p50 of 14 to 23 ms instead of 6 to 11, and moves into them ran at 65 to 90 MB/s instead of 200.
That was no alternating comparison, but it is a reason to make one.
