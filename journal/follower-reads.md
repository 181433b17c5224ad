# Linearizable reads from followers

## The problem

Two of a shard's three machines served no read. Followers redirected reads even after `READONLY`, so ioredis with
`scaleReads: "slave"` failed 200 of 200 reads: after `MOVED` it tries a replica again.

## Getting the read index

| Option | Verdict |
| --- | --- |
| The Raft library's forwarded `ReadIndex` | Not built. The leader runs a round of heartbeats for it, so a read takes two round trips. |
| A peer method outside Raft's stream | Not built. The core's simulation would not cover it, and the commit would reach an idle follower up to 200 ms later. |
| **A request that counts as the heartbeat response** | Chosen. A follower that is still in the leader's term and that leader are a quorum of three. The answer shares a packet with the deferred announcement of the commit. |

One request is in flight, and the reads that arrive meanwhile share the next. A learner, or a follower among four voters during a replacement, is no quorum
with the leader and forwards its reads.

## Reading while entries apply

On a leader, tag locks and the overlay hide the apply. A follower has neither, and effects do not name their tags.

| Option | Verdict |
| --- | --- |
| A lock for each slot, shared with the apply | Not built. One disk read would delay the whole log, and with it every other read. |
| A sequence number for each slot | Not built. A hot slot changes every 1.5 ms, and a login takes 9 ms. |
| Keeping old values for running reads | Not built. An apply would have to read the disk. |
| **The index of the last write to each key prefix** | Chosen. It is the validation of the TL2 transactional memory: the apply records before it writes, and a read compares after it has read. The table has 32,768 elements. |

A read that aborts four times is forwarded. So is one that would write. That includes a read of an expired key, because
only a logged deletion keeps the key from reappearing under a leader with a slower clock.

## What the checks found

- **Forwarding first followed a slot to its new owner.** The history's ownership check reported answers from a shard that had lost the
  slot. The values were current, but the client never learned the map. A follower now forwards only to its own leader.
- **A stopped replica releases reads that wait for a missing table.** A leader's reply then fails its confirmation. A follower confirms before it reads,
  so it checks afterwards that it still runs.
- **node-redis with `useReplicas` hung for good after a leader was killed.** It refreshes its map after 5 s, and connects without a limit to each replica in it. A
  dead node stayed listed for 6 s. It is now marked down after 3 s if its leader has lost it too. A refresh in those 3 s still hangs.
- **The first tests on real processes did not notice the removal of the validation,** because reads run just after the apply that they have waited for. A
  test now commits a write in the middle of a read, and the simulation has a mutant for it.
- Random schedules of the Raft core did not catch a follower that answers without being a quorum. That needs five voters, and has a scenario.

## Waiting before the scheduler

The first version waited for the read index inside its turn. That suspends a worker for each read, and the read counts against the 16 started requests of
its tag. A connection now waits before it is queued, and one goroutine queues all that share a round. Three machines of 4 cores and a client of 8,
full-size players of shape `hash`, a closed loop of 1,024 connections to each node, alternating. The first run of the old version was lost to a late start.

| Traffic | In the turn: ops/s (p99 in ms) | Before the queue |
| --- | --- | --- |
| The standard mix, uniform; the leader limits it | 39,700 (50); 39,600 (49) | 41,300 (44); 39,200 (47); 43,100 (49) |
| Only reads, Zipf 1 | 44,900 (169); 41,500 (285) | 57,700 (39); 56,700 (36); 60,200 (37) |

## Capacity

baec8bc on the same machines, `--memory 512MiB` within 1.5 GB, four slots (2.9 GB), uniform access, half of it writes, 1,024 connections to each node.
The runs alternate, each with 3 s of warm-up and 8 s of measurement, and the first round followed a restart with a cold page cache. No answer was wrong.

| Offered ops/s | p99 in ms, all to the leader | With `--replica-reads` |
| --- | --- | --- |
| 20,000 | 803; 231; 50 | |
| 25,000 | 1,368; 461; 582 | |
| 30,000 | 1,171; 729; 1,442 | 107; 42; 47 |
| 35,000 | | 139; 75; 51 |
| 40,000 | | 274; 209; 53 |
| A closed loop's ops/s | 26,500; 29,400; 26,000 | 43,100; 40,300; 38,300 |

Follower reads raise the throughput 1.4 to 1.6 times. **The target of 40,000 ops/s at a p99 of 50 ms is missed:** the shard carries that rate, and meets
the p99 at about 30,000. One run of 30 s each had a p99 of 36 ms at 30,000, 51 at 35,000 and 114 at 40,000, and forwarded none of 2.6 million reads.

At 30,000 the reads' p99 was 76 ms and the writes' 28. A write needs only the faster follower, and a read waits for its own follower's log and apply, so
a stall of one follower is the likely cause. It was not traced. At 40,000 the writes have the longer tail (124 ms against 82).
