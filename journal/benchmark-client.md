# The benchmark's client and its checks

## Problem

Every target is measured with `slotkv bench`, and every figure has the precondition "no wrong answer". The client had
to drive over 1.5 million operations per second from 8 cores, time an open loop to well under a millisecond, keep
40 million players in memory, and check answers while hundreds of connections write one key.

## Connections

| Option | Verdict |
| --- | --- |
| go-redis | not built: it resends writes by itself and hides which attempt got which reply |
| One goroutine per client, with a connection to each node | not built: a reply held by one node delays the replies of the others, and 240 shards need 240 connections per client |
| Pools per node; a redirected operation changes queues | chosen |

In an open loop, reads and writes of moving and other slots have separate connections. Otherwise one held write would
occupy a connection, and its delay would be charged to other slots.

Against five Redis shards on six cores, with the client on eight others (a shared, noisy machine): GET at pipeline 16
gave 1.88 million per second at 3.7 us of client CPU each, and at pipeline 1 gave 296,000 to 349,000 at 21 to 22 us.
So an unpipelined result near 300,000 per second is limited by the client, and needs more `--client-cpus`.

**Tried, no gain.** Go reads once, in vain, between writing a request and waiting for its reply. Writing inside
`RawConn.Read` removes that system call. Three alternating runs at pipeline 1: 296,000 to 349,000 per second before,
299,000 to 338,000 after. My guess that a third of the calls is a third of the cost was wrong. The code is the commit
"Skip the empty read after each write in the bench client".

## Pacing

Go's timers have millisecond resolution in an idle process, which is as long as a whole commit. The pacer reads a
timerfd through the network poller. At 30,000 per second its own delay had a p99.9 of 0.25 to 0.30 ms on quiet cores,
and the report prints it. The open loop costs 76 us of CPU per operation on eight cores and 33 us on one.

## Checks in constant memory

| Option | Verdict |
| --- | --- |
| One operation per key at a time | rejected: it serializes a hot key in the client, so the server's lock is never contended |
| Record the history and run Porcupine | used by `slotkv chaos`; far too large at a million operations per second |
| Bounds per key | chosen: 80 bytes per player, 191 MB of RSS for a million players |

A register keeps the lowest version that a read may return. The obvious rule, "raise it when no write is in flight",
never fires on a hot key, so writes in flight are counted in two generations. Each value also carries the bound that
held when it was written, so reading it raises the bound, and a later, older read is caught even before the write's
acknowledgement.

A purchase has a fixed price, so the wallet, the inventory and the receipts each give the number of purchases. They
share one counter, and a partial purchase appears as a stale read of whichever key is behind.

`internal/tools/bench` tests 15 kinds of wrong answer from a lying server, the loss of each single key, and four kinds of
unknown outcome that must not be reported.

## Placing players

A plain `{player:N}` tag cannot be aimed at a slot range, which hot events and groups of clients need, and one tag per
slot would not be realistic. CRC16 is linear, so three characters from a table steer any tag to any slot.

## Comparing

A Valkey or Redis cluster took about 8 s to list its replicas in CLUSTER SLOTS, which the CPU figure depends on. The
launcher lowers `cluster-ping-interval` while the cluster forms, and restores it before measuring.
