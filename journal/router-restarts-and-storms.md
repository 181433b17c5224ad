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

### Limits that stay

These are reasoned, and nothing was built.

| Limit | Why |
| --- | --- |
| TLS connections do not move | `KeyLogWriter` reveals the secrets, but `crypto/tls` has no way to continue a connection from them. The successor would need a record layer of its own. The expected failure is `router_restart_leaves_tls_connection`. |
| The close of an idle TLS connection can race with a request | RESP has no message that announces a close, so every close can. The router has not run that request, and the client's connection had no watch or transaction. Never closing would keep one process for each restart. |
| Process 1 refuses the signal | Its exit ends the container, so it would have to stay as a supervisor that passes signals on and reaps children. A container gets a new binary with a new image, which ends the process anyway. |

## Storms

The Go runtime polls sockets only when a processor is idle, or every 10 ms. So the fix is to leave gaps.

| 9,000 new connections | p50 and p99 of an established one | Duration |
| --- | --- | --- |
| Without a limit | 27 and 62 ms | 0.5 s |
| 8,000 accepts a second | 0.7 and 14 ms | 1.3 s |
| TLS without a limit | 19 and 37 ms | 6.1 s |
| TLS with that limit and a gap after each step of a handshake | 2.9 and 19 ms | 15.0 s |

## Speed

The router served 76,500 unpipelined `SET`s and 82,400 `GET`s for each second of CPU time, at 50,900 and 56,300 a second. An idle connection had 1.4 to 1.7 KB resident.
It added 0.6 and 0.7 ms to a p99 of 6.0 and 6.8 ms, which is too noisy to confirm 1 ms.

## Cutovers on a slow disk

The stall of 6.8 s in an earlier study was not reproduced. On the shared disk, whose longest `fdatasync` took 32 ms, the longest write in 30 cutovers took 18 ms.
These runs gave every process of a simulated cluster slow syncs:

| Mean sync | Result |
| --- | --- |
| 50 ms | The longest routed write took 194 ms without cutovers and 419 ms with them; a direct one 195 and 363 ms. |
| 200 and 600 ms | A migration failed: the drain missed its deadline in the last of 10 cutover attempts. |
| 1.5 s | The migration made no progress: "no acknowledgement within 2s". |

Repeated holds on such a disk may explain the stall. That is a guess, and the failures are open. The expected failure `slow_syncs_stop_migration` shows the last row on real processes.

## Half-closed connections

A router cannot tell a half-close from the close of a client that has given up, and may have sent its write again elsewhere.

| Option | Result |
| --- | --- |
| Drop all requests (0.5.0) | Safe, but `nc -N` got nothing, not even a `PONG`. |
| Run all requests, as a node does | Not built. A paused router would apply the writes that their clients have repeated elsewhere. |
| Send a byte of urgent data, which a closed socket answers with a reset | Not built. A balancer swallows it, and a firewall that clears the flag makes it part of the reply. |
| Run the writes of a connection that is under 250 ms old | Removed again. A client that closed within that time kept a waiting write, which overwrote a later, acknowledged one of another connection in 6 of 6 runs. |
| **Run reads, and refuse writes** | Chosen. The simulation no longer excuses a lost reply after a half-close. |
