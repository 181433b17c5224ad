# Driving Raft: no event loop, and fewer packets than the library asks for

## Problem

Unpipelined writes run in a closed loop, so their rate is 256 connections divided by the latency, and on a virtual
machine each thread wakeup or small packet costs 20 to 100 µs of it. Idle, the same wakeups are the whole cost.

## Structure

The usual driver has a loop goroutine, and a sender and a receiver for each peer. Here one mutex guards the node;
the goroutine with the input steps it, and writes to the sockets without blocking. A goroutine is started only for
a full socket, TLS, more than 256 KiB, or entries that must be read from disk. I did not build the usual one.

Messages that are filtered, from reading the library:

- After each commit it sends an empty append, which is answered: eight packets a commit instead of four. It now
  waits for the next append or tick. That delayed the slot map, which controller followers push, from about 3 ms to
  78, so `AnnouncesCommits` turns it off for the controller.
- While probing, it repeats the whole append after every heartbeat response, and each read round has one.
- It takes the answer to a message of an earlier term, which has index 0, for an empty log, and sends a snapshot.
  Found as an unexplained snapshot in a test log.

## Where a commit's time goes

SET, pipeline 1, 256 connections, three processes on six cores of a busy machine. Medians in µs from temporary
timestamps, two runs each:

| Step | Before | After |
| --- | --- | --- |
| Leader: `Propose`, with both socket writes | 128, 113 | 105, 112 |
| Follower: append queued to write started | 115, 101 | 1, 1 |
| Follower: direct write | 219, 211 | 184, 190 |
| Follower: `fdatasync` | 203, 212 | 195, 189 |
| Proposal to commit | 1024, 944 | 813, 895 |
| Leader: apply | 126, 91 | 93, 92 |
| SET/s in thousands | 89, 100 | 106, 100 |

"After" writes the follower's log on the goroutine that read the append, and wakes the leader's appender only after
the socket writes. It removes 100 µs; the gain in throughput is within the noise of these runs. The follower does it
only when the leader is not pipelining, because it reads nothing meanwhile.

About half of what remains is the disk, a write and then a flush, because the device has no FUA. The rest is two
socket hops and scheduling on cores that also serve 256 connections. An operation waits for the batch in flight and
then for its own, so 144,000 a second needs the whole cycle under 0.9 ms.

## What did not work: a standby follower

Under load, write to one follower only every 3 ms and swap roles if the other is late (commit 94e0717). It should
have saved a third of the packets and syncs. Quiet machine, three alternating runs, thousands a second:

| Workload | All at once | Standby |
| --- | --- | --- |
| SET, pipeline 1 | 106, 114, 123 | 114, 123, 100 |
| SET, pipeline 16 | 399, 415, 434 | 399, 415, 383 |
| GET, pipeline 1 | 200, 246, 246 | 228, 266, 228 |
| GET, pipeline 16 | 1426, 1537, 1815 | 1997, 1663, 1536 |

No gain beyond the noise: with over a hundred operations in a round, the clients' sockets dominate. Reverted, since
it also gives up the faster of two answers.

## Large entries

The copy outside the mutex was later removed; see [the Raft core](raft-core.md).

A 40 MB entry caused elections under the race detector, and would on a slow machine. The library copies a proposal
inside `Step`, under the mutex, and heartbeats then queue behind it on the wire. Now a proposal over 4 MiB is copied
outside the mutex in preemptible chunks, any byte from the leader counts as a heartbeat, and a follower that is
receiving or writing answers unasked.

## Elections

Only leaders tick the library. Its randomized timeout has the granularity of a tick and varies by a factor of two,
which does not fit both 1 s for a silent leader and few wakeups. Followers count silent ticks themselves and campaign
in the order of their IDs; a replica that grants a pre-vote ignores the answers to its own, which avoids split votes.

## Idle cost

With a tick and a heartbeat every 100 ms, a follower woke 20 times a second, and 720 idle nodes used 1.2% of a core
each on a busy machine. Now an idle leader ticks every 200 ms, and each heartbeat postpones the follower's own tick,
so it wakes 5 times a second. Nine nodes then used 0.60 to 0.65% (leaders) and 0.38 to 0.43% (followers); the two
figures are from different cluster sizes. The election timeout went from 500 to 600 ms to keep its margin.

## Failover, rebuild and a slow follower

Taken on a shared AMD EPYC virtual machine with one virtio disk and other load on it; all replicas on loopback.

Time from the fault to the first acknowledged write, median and maximum of five failovers
(`go test ./test/recovery -run '^$' -bench Failover -benchtime 5x`). The first client tries the next replica after
an error or 50 ms. The load is 64 connections that send SET at pipeline 16 as fast as they can.

| Leader | Load | Retrying client, ms | go-redis with its default retries, ms |
| --- | --- | --- | --- |
| killed | no | 14, 35 | 467, 947 |
| killed | yes | 90, 125 | 595, 1,064 |
| paused | no | 609, 613 | over 3,000 |
| paused | yes | 663, 668 | over 3,000 |

go-redis keeps sending to a silent node until it reloads its slot map; the benchmark stops it after 3 s.

One shard on six cores under `slotkv bench --rate 20000`, one run each, with no failed operation and no election:

| Meanwhile | p50, ms | p99.9, ms | Maximum, ms |
| --- | --- | --- | --- |
| A follower with an emptied disk receives 1.06 GB in 4.2 s, and votes again 4.5 s after it joined | 3.0 | 35 | 57 |
| A follower is paused for 400 of every 500 ms | 2.4 | 18 | 29 |

In a cluster of three shards, an idle leader uses 0.60 to 0.65% of a core and a follower 0.38 to 0.43%.
