# Explaining a slow request

**Problem.** In a drill, a write of 414 ms left no trace. `SLOWLOG` timed a command until its execution ended, and most of a
write's time comes after that. There were no statistics by command, so the Redis exporter's dashboards stayed empty.

**The constraint.** A request's latency is known only when its commit resolves. By then the connection has returned its
input buffer to the pool, and the goroutine that writes the reply may be another one.

| Decision | Options | Choice |
| --- | --- | --- |
| What an entry covers | Each command; each group of replies | The group. Its replies leave in one write, so a stall would otherwise fill the log with one pipeline. |
| How the arguments survive | Keep the input buffer (16 KiB for each waiting connection); copy every command; copy the longest | The longest so far, at most 128 bytes of 31 arguments, into buffers of the batch. |
| Where the breakdown goes | A seventh field; the client's name; a last argument | A last argument, as Valkey does for omitted ones. Clients parse a fixed number of fields. |
| The default threshold | Valkey's 10 ms; 100 ms | 100 ms. The p50 of a write on separate machines is 5 to 7 ms, so 10 ms would displace an incident within a second. |
| Counters by command | An atomic add for each call; for each run of equal commands in a batch | Runs. A pipeline of 16 updates two shared counters once. |
| `db0:keys` | `DBSIZE`, which visits each slot and needs a quorum; the leader's cached counters | The counters. Clients send `INFO` when they connect, so it must not wait. |

Waits read the clock only on their slow paths: a lock is tried first, and a hold or a queue is timed once it is entered. `execution` and
`quorum` are remainders, so the parts always add up. A throttled connection is not read, so its request has no arrival time; the wait
starts when the poller first reports input.

The node's overall histogram still excludes the waits before the read. The transfer's pacing reads it, and a throttle that
raised it would slow the migration that the throttle serves.

**Check.** On a local cluster, an `INCR` behind a script of 277 ms had `lock=222719 device=0 execution=204 quorum=1744`, and the script had
`execution=275505`. Debian's Redis exporter scraped a leader without an error, and its `db_keys` equaled `DBSIZE`.

**Not built.** The number of keys with an expiry time needs a stored counter for each slot and a migration that computes it.
`INFO` reports -1 instead of a false 0.
