# Restarts, connection storms and slow disks at a router

Figures are single runs of `go test ./test/routerload -bench . -benchtime 1x -connections 9000` (3x for requests and latency), with one shard on tmpfs and a router with
one processor. The machine was shared, at a load average of 30 to 70. Its limit on open files is 20,000, so 100,000 connections were not run.

## Restarts

| Option | Result |
| --- | --- |
| **A child process takes each socket when it has no request in flight** | Chosen. 9,000 connections took 0.38 s, and the longest request 105 ms. |
| systemd's descriptor store | Not built. Nothing serves between the processes, a new one that fails loses all clients, and TLS has no answer. |
| Moving requests in flight | Not built. The successor would need the router's ID and sequence numbers. |
| Moving TLS sessions | `crypto/tls` exports no keys or sequence numbers, and this kernel has no TLS. Any close can race with a request, so the old process closes only after an idle minute. |

The first version lost a subscriber's messages and the order of blocked clients, and left the pid file of `cluster up` stale. A successor also exited when a write of no bytes
met the closed channel of a predecessor without connections. systemd itself was not run; a test reads `MAINPID` from a socket of its own.

## Storms

The Go runtime polls sockets only when a processor is idle, or every 10 ms. So the fix is to leave gaps.

| 9,000 new connections | p50 and p99 of an established one | Duration |
| --- | --- | --- |
| Without a limit | 27 and 62 ms | 0.5 s |
| 8,000 accepts a second | 0.7 and 14 ms | 1.3 s |
| TLS without a limit | 19 and 37 ms | 6.1 s |
| TLS with that limit and a gap after each step of a handshake | 2.9 and 19 ms | 15.0 s |

## 19,500 connections

This is the most that 20,000 open files allow, and that limit was not raised. Three runs each, on 16 cores of a machine at a load average of 150.

| | Duration, s | p99 and longest request of an established connection, ms |
| --- | --- | --- |
| All connect, 1,000 at a time; 1.75 KB resident each | 2.9 to 3.0 | 22 to 29; 55 to 77 |
| All close and reconnect at once | 2.7 to 3.0 | 19 to 20; 218 to 370 |
| A handover that stops all connections at once (one run) | 1.3 | 31; 415 |
| **A handover with at most 64 waiting** | 0.55 to 0.65 | 20 to 24; 25 to 64 |
| The same two with a subscription each | 2.1; 1.0 to 1.1 | 48; 393, and 28 to 47; 62 to 76 |

A connection stopped serving when the handover began, and then waited behind all others for the channel. At 100,000 that would have approached the clients' timeouts.
By extrapolation, 100,000 connections take 175 MB, and reconnect in 15 s with one processor.

## Answers above 500 ms with 10,000 connections

This is still open. `slotkv bench --workload full-size --players 800 --overload-slots 0-2 --overload-connections 10000` ran for 8 s through one router, on tmpfs, at load averages of 80 to 245.
The client's own delay reached 40 to 320 ms, so the figures only point to causes.

| Load | Goodput, thousand ops/s | Slowest answer, s |
| --- | --- | --- |
| No trades, a leader with four cores or one | 69; 40 | 0.4; 0.9 |
| 2% trades, the same | 22 to 42; 24 | 1.7 to 2.4; 2.0 |
| 2% trades, two cores | 18, 19, 32 | 2.1, 2.0, 2.0 |
| The same with `Decide` ahead of the queue, alternating | 22, 21, 27 | 1.9, 1.8, 1.6 |

The last change is within the noise, and was not kept. In five samples the leader's queue held 0 to 2,006 of the 10,000 requests, and its stream up to 215 KB of unsent or unread requests.
So most wait where no node's refusal timer runs: one run had a median of 500 ms and only 20 refusals. A request could carry its age, or the router could refuse what it has not sent. Neither was tried.

## Speed

The router served 76,500 unpipelined `SET`s and 82,400 `GET`s for each second of CPU time, at 50,900 and 56,300 a second. An idle connection had 1.4 to 1.7 KB resident.
It added 0.6 and 0.7 ms to a p99 of 6.0 and 6.8 ms, which is too noisy to confirm 1 ms.
On a quiet machine, three runs of f44886e9 added 0.15 to 0.24 ms to a p99 of about 4.2 ms, and served 52,000 to 56,000 requests for each second of CPU time.

## Cutovers on a slow disk

The stall of 6.8 s in an earlier study was not reproduced. On the shared disk, whose longest `fdatasync` took 32 ms, the longest write in 30 cutovers took 18 ms.
These runs gave every process of a simulated cluster slow syncs:

| Mean sync | Result |
| --- | --- |
| 50 ms | The longest routed write took 194 ms without cutovers and 419 ms with them; a direct one 195 and 363 ms. |
| 200 and 600 ms | A migration failed: the drain missed its deadline in the last of 10 cutover attempts. |
| 1.5 s | The migration made no progress: "no acknowledgement within 2s". |

Repeated holds on such a disk may explain the stall. That is a guess, and the failures are open.

## Half-closed connections

A router cannot tell a half-close from the close of a client that has given up, and may have sent its write again elsewhere. The time between the last data and the FIN (`TCP_INFO`) would
separate the two, except after a partition, when both arrive together. That is the case that matters.

| Option | Result |
| --- | --- |
| Drop all requests (up to ca1d9ba3) | Safe, but `nc -N` got nothing, not even a `PONG`. |
| Run all requests, as a node does | Not built. A paused router would apply the writes that their clients have repeated elsewhere. |
| Send a byte of urgent data, which a closed socket answers with a reset | Not built. A balancer swallows it, and a firewall that clears the flag makes it part of the reply. |
| **Run reads, and refuse writes unless the connection is new** | The handshake precedes every request, so a connection of 250 ms has no client that has waited longer. `TCP_INFO` includes the time in the backlog. |

A balancer that connects late, and then sends the data with the FIN, makes an old client look new. Before, that write raced with its cancellation.
Two tests of closed connections now wait 500 ms before the router sees the close, because an earlier close cannot be told from `nc -N`.
The simulation no longer excuses a lost reply after a half-close. Its sockets have no `TCP_INFO`, so it covers only the refusals.

The window of 250 ms for the writes of a half-closed connection was removed again. A client that closed within it kept a waiting write, which then overwrote a later, acknowledged one of another connection in 6 of 6 runs.
So `nc -N` gets its reads, and a refusal of its writes.
