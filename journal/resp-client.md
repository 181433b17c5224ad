# One RESP client

## Problem

The operator's commands and the big-key benchmark used go-redis, which made the binary 61.9 MB. The load generator, the
fault injector, `commandtiming` and three tests each had their own dial, encoder or reply loop. Two of them split `MOVED`
themselves, and so could not follow a redirect to an IPv6 address.

## Decision

`operator/respclient` has a `Connection`, a `Pool` and a `Router`. The binary is now 47.4 MB. Nothing resends a command
whose outcome is unknown, unless the caller sets `ResendsCommands`. The pool peeks at an idle socket before it reuses it,
because otherwise every restart of a node turns the next command into an unknown outcome.

The load generator keeps its own queues and routes, which count retries and batch requests across slots. The clients of
`chaos` and `test/consistency` keep theirs because they must reach deposed leaders, which a good router avoids. None of
the three was tried on `Router`.

I expected the source to shrink, and it grew: the pool and the router replace a library, not code of ours.

## Cost

Client CPU in µs per pipelined GET against Valkey, alternating, on 32 cores with a load average of about 100:

| Connections | Before | After |
| --- | --- | --- |
| 256, the old binary always first | 5.0, 5.8, 4.8 | 6.2, 6.4, 5.2 |
| 64, in changing order | 5.0, 6.1, 9.0, 10.8, 8.9 | 6.9, 6.8, 5.4, 10.2, 9.6 |

The first series suggests a loss and the second shows none. Both are noisy, so this needs an idle machine. The
worker's loop is unchanged apart from one pointer indirection per write and read.

## Planted bugs

With random faults, two rounds of 20 s missed the acknowledgement before fsync: under load, the last batch of a log has
rarely been acknowledged yet. The hidden flag `--worst-case` therefore suspends writes, writes once, cuts the power of the
whole shard and reads the key. It also always takes the worst variant of `old-disk`, and pins a client to each leader of a
migration. With a client only at the destination, the old owner that keeps serving needed two rounds.

A crash or a timeout no longer counts as a catch; the history must be not linearizable. A bug that prevents recovery
would take 90 s to report, so the test interrupts a round after 30 s and checks its history. A second test runs the same
disk and leader faults without a bug, and requires no violation.
