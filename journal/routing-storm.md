# The routing storm

## Problem

After a cutover 20,000 clients ask for the map at once. Data requests should keep a p99.9 of 20 ms (T8).

Setting: two shards on six cores, the map fragmented by migration, 19,900 connections (a process may open
20,000 files) on the three replicas of one shard, and storms back to back. A second `slotkv bench` process sends
10,000 operations a second, half of them writes, to that shard; without a storm its p99.9 is 3 to 5 ms.
`CLUSTER SLOTS` is 60 KB with 240 ranges and 504 KB with 2,000.

```sh
slotkv bench --seed S --workload get --keys 100 --key-prefix s --slots 9000 --moving-slots 0-9 --rate 1 \
  --connections 1 --duration 0s --storm-clients 19900 --storm-one-shard --storm-rounds 22 &
slotkv bench --seed S --workload mixed --keys 20000 --slots 100-3999 --rate 10000 --connections 16 --duration 4s
```

The machine was shared and busy, except where noted. Single runs differ by a factor of two.

## Steps, with 240 ranges

| Version | Data p99, ms | Data p99.9, ms | Slowest refresh, ms |
| --- | --- | --- | --- |
| Shared bytes; each connection writes under a semaphore of one | 14.5 | 24 | 659 |
| One writer goroutine with a queue | 7.4 | 14 | 713 |
| with `Gosched` every 200 µs | 7.0 | 14 | 664 |
| with `sched_yield` too | 10.4 | 41 | 602 |
| with a 50 µs sleep instead | 5.0 | 15 | 655 |
| with a 4 ms pause while the queue grows | 9.0, 8.6 | 15, 14 | 836, 807 |
| One writer, no pause; a cutover before each storm; quiet machine | 11.7, 15.2, 11.8 | 22, 27, 20 | 307, 270, 299 |
| Final code and load generator; a cutover before each storm | 6.7, 6.3, 11.5 | 26, 11, 24 | 475, 506, 500 |

The semaphore was the wrong guess: each handoff readies a goroutine and wakes a thread, and `futex` was 16% of
the leader. No kind of pacing beat the noise, so none remains, except on a single processor, where the network is
polled only when nothing runs.

The target is not met reliably. The tail is probably the arrival of the burst, when 19,900 goroutines wake in
three processes that share six cores with the data requests.
Reading topology requests without waking a goroutine for each is the next thing to try.

## 2,000 ranges: the kernel's copy

Sharing the bytes in the process is not enough. The writer put 504 KB into each socket faster than the load
generator's four readers took them out, up to 10 GB, which is beyond this machine's `tcp_mem` pressure threshold.
In two of three runs refreshes timed out after 10 s, and in one a new client could not connect either.

A reply above 64 KB is now sent with `TCP_NOTSENT_LOWAT`, so its rest stays in the shared bytes until the client
reads. That exposed a second cost: each blocked write woke after 20 ms to read ahead, and data p99 was 78 ms. It
now wakes often only while input arrives. With both changes, and 32 concurrent readers in the generator (one reader
in lockstep needed 10 s by itself), the slowest refresh takes 1.2 to 1.5 s and data p99.9 is 21, 22 and 57 ms.

A follower with 6,633 connections had an RSS of 110 to 117 MB, so the default limit on connections follows the memory budget.

## A writer of lower priority

Half of the leader's CPU time in a storm is the writer's copy into the sockets. Pauses in the goroutine had not helped, because the kernel, and not Go,
decides which of three processes gets a core. The writer now has its own thread at a niceness of 10.

19,500 clients, on six cores of an idle machine, alternating. `--storm-reconnect` opens a new connection for each refresh.

| Storm | Data p99.9 before, ms | After | Slowest refresh after, ms |
| --- | --- | --- | --- |
| 240 ranges | 40, 45, 48 | 11, 31, 12 | 332, 319, 317 |
| 240 ranges, reconnecting | 38, 22, 98 | 33, 44, 56 | 918, 950, 922 |
| 2,000 ranges | 9.4, 7.6, 9.8 | 8.2, 10.6, 6.0 | 1,458, 1,450, 1,581 |

The target of 10 ms is met only with 2,000 ranges, where the bursts are rarer. There a round is 9.8 GB, which three writers copy in 1.5 s, and which
would take three links of 10 Gbit/s 2.6 s. Reconnecting clients gain nothing: `close` and `accept` are 35% of the leader's CPU time, and `close`
runs on the goroutines of the connections. A poller of our own for idle connections, on the same thread, is the design that remains. I did not build it.
