# The router's connections

A router serves each connection on whichever goroutine has its event, keeps one batch in flight for each slot, and charges a reply to its memory budget while it arrives.

## Concurrency

A goroutine for each connection was not tried: its stack alone takes most of the 4 KiB that an idle connection may have. Running a pipeline in rounds
(parse all, send all, wait for all) would be simpler than a list for each slot. It was rejected without a measurement, because ioredis and valkey-go send
all of an application's requests on one connection, and each would wait for the previous round.

These figures are from a shared machine of 32 cores, with three shards on tmpfs and a router with `GOMAXPROCS=1`. They need repeating on a quiet one.

| Measure | Runs |
| --- | --- |
| Router CPU time for each unpipelined `SET` (`valkey-benchmark -c 200 -d 100`), at a load average of 90, and three times at 160 | 16.7 µs; 25.2, 20.6, 22.7 µs |
| The same for `GET` | 12.8 µs; 23.1, 20.4, 23.5 µs |
| The same in pipelines of 16, at 90 | `SET` 7.2 µs, `GET` 6.6 µs |
| p99 of 5,000 `SET`s a second at 160, direct and routed alternately | 4.5 and 5.1 ms, 4.4 and 6.1 ms, 4.5 and 7.0 ms |
| Heap of each of 9,000 idle connections without TLS | 1,044 and 1,110 bytes; no goroutine |

## Memory

The first version charged a reply when it was complete. That was a wrong guess: nodes interleave the frames of many replies, and the shard client
holds up to 1 MiB of each. `shardclient.ReplyLimiter` now charges every frame. The table has the peak resident memory with `--client-memory 128MiB`
while 500 connections each send 2,000 `GET`s and read nothing, and the longest `INCR` of another client, in one run each.

| Value size | Charged when complete | Charged by frame |
| --- | --- | --- |
| 15 KB | 362 MiB, 0.07 s | 335 MiB, 0.74 s |
| 900 KB | 592 MiB, 0.40 s | 380 MiB, 0.68 s |
| 5 MB | 1,088 MiB, 0.31 s | 300 MiB, 1.13 s |

The other client got no error, but waited longer. The machine's load differed between the runs, so the cause is not established.
A limit on the slots in flight would also bound memory, but the requests to one silent shard would fill it.

## Deadlines

| Rule | Result |
| --- | --- |
| 1.8 s from parsing (chosen) | A go-redis pipeline of 1,000 scripts of 10 ms on an idle cluster: 176 applied and confirmed, the rest refused. |
| Also restarted by each result on the slot | No refusal, but go-redis has one timeout for a whole pipeline and resent it: 1,778 applied, none confirmed. |

Commands that wait in the socket behind a full queue would each add a whole timeout on a silent shard, so they get a sixteenth.

## Bugs that testing found

- A blocking pop started its goroutine before the check for a disconnect. After a pause of the router, clients that had already closed took 54 and 161 of 200 elements; now none.
- `SIGHUP` did not reload `--tls-ca` or `--password-file`. Open streams hid a replaced authority until the next restart of the nodes, and then every request failed.
- The script cache did not look inside `ONCE`, and commands passed a `FLUSHALL` with an unknown outcome.
- A large result got credit only when its reply was due, and a node under pressure aborted the others: 72 and 103 of 150 pipelined `GETDEL`s of 1.2 MB lost their value.
  The router now receives the result of a write at once, within its budget.
