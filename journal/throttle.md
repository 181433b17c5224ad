# A throttle that converges: charge after the write, wait before the read

The waits described here were [replaced by refusals](bugs/migration/throttle-stalls-writes.md).

## Problem

The throttle delayed each command, by at most 225 ms, because a request must not be held for more than 500 ms. So N
connections at depth D always got N x D / 0.225 writes a second. It also counted commands, whatever their size. With 2,000
connections at pipeline 16 and an import limit of 50,000 keys/s, 94888bb admitted 77,000 to 92,000 writes/s against a
target of 25,000, and rolled back after 32 s with a lag of 342 MB.

No throttle escapes Little's law: 32,000 outstanding writes at 25,000 a second take 1.3 s each. The choice is only where they wait.

## Options (only the last was built)

| Option | Objection |
| --- | --- |
| Hold for 450 ms, then redirect to the same node | Stock clients give up after a few redirects, and resend whole pipelines. |
| A strict queue in front of each command | A command is known to write to the slots only after it is read, so the node would keep one command of every connection: 2 GB for 2,000 values of 1 MB. Its cost is unknown until it has run. |
| The shard's admission queue for all connections | Delays the readers and the other slots. |
| **Charge after execution, and suspend that connection** | The lag overshoots once, by one read of each connection. |

`protocol.WriteBudget` has one debt for writes and one for bytes. Two are needed: the capacity is measured on the writes at
the tail of the lag, and the values at its head may be larger. A wait of up to 225 ms delays the reply, so it falls on
the writer. A longer one falls on the connection's next request, which stays in the socket. The connection's goroutine returns to
the poller meanwhile, so pushes and `CLIENT KILL` still work.

Details that the first design missed:

- A read usually ends inside a command, and a suspended connection would keep that buffer, up to the size of a value. It now
  finishes a long command in reads of 4 KiB, and keeps at most that much.
- An endless pipeline would collect 1,024 replies, over many delayed reads. A throttled write now ends the batch.
- "The lag must shrink in 30 s" would take the overshoot for a failure. It now compares with the peak of the first 15 s.

## Results

One busy machine, tmpfs, `--memory 512MiB`, one run each, no failed operation and no wrong answer:

```sh
slotkv bench --workload hot-slot --keys 100000 --connections 2000 --pipeline 16 --cutovers 1 --timeout 30s
```

| Load and import limit | Build | Outcome | Peak RSS | Client p50 meanwhile |
| --- | --- | --- | --- | --- |
| 2,000 x 16, 50,000 keys/s | 94888bb | rolled back after 32 s | 375 MB | 350 ms |
| | backpressure | completed in 14.5 s, hold 16 ms | 385 MB | 754 ms |
| 500 x 4, values of 64 KB, 50 MB/s | backpressure | completed in 43 s, hold 7 ms; 377 writes/s against a target of 377 | 432 MB | 3.2 s |

The first run with backpressure never throttled, because the hot slot took only 18,000 writes/s against 85,000 at 94888bb. The
tag locks of a slot were a linked list, which 2,000 connections searched under the slot's mutex (35% of the leader's CPU time).
They are now a digital search tree, and the same load ran at 64,000 writes/s. That is one run on a busy machine, and still below 94888bb.

## Divergence during a snapshot without an import limit

The stream's capacity is unknown until it runs. The snapshot's peak rate in bytes is evidence about the link and the
destination's disk, but [pacing lowers it](migration-protocol.md#divergence). So it counts only when the lag is above
64 MiB and the coalesced writes exceed 90% of it. The simulation has a destination with a hidden limit, and three loads that
must not be refused. This rule was not run on real processes.

It misses a destination that ingests tables quickly and applies slowly, which the stream then detects. Probing with real batches of changes
would find that too, but needs a new log entry and disturbs the destination's clients; it was not built.

## What remains

- A client with a new connection for each request never meets its debt. The migration rolls back after 30 s.
- Writes that outpace a paced snapshot by more than 64 MiB count as diverging, even if the stream could have caught up.
