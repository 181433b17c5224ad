# Which rules for single libraries the router replaces

**Problem.** Nodes guessed the state of six client libraries from timers and traffic. Some of those rules caused lost writes themselves, and all of them lay in the request path.
A router removes their cause, the redirect. The question for each rule was whether a direct client loses data without it.

| Rule | Without it | Decision |
| --- | --- | --- |
| Forward unwatched transactions of redis-py and phpredis | A sleep or an exception; nothing is applied. With it, `redis_py_closes_watching_pipeline` lost a deposit; without it, the client gets `MOVED`. | deleted |
| Forward the writes in an ioredis pipeline on a follower | The conflicting command gets `UNAVAILABLE`, also without a fault | deleted |
| Forward pipelines in groups under `WATCH` | One call for each command | deleted |
| End an old watch by four timers | Errors last until `EXEC` or two further `WATCH` commands. With it, `refusals_end_old_watch` lost a deposit; it now passes. | deleted |
| `ASK` for phpredis and valkey-go | Forwarding or an error under `WATCH`; `MOVED` from a follower without a leader | deleted |
| Suspend forwarding for 10 s after a failed call | Each call waits for its timeout | deleted |
| Wait for node-redis at a stop | Commands stay pending unless `rejectInFlight` is set | deleted, and restored after 0.5.0 |
| No `MOVED` under `WATCH`; drain watches at a stop | A commit without its watch | kept |
| Forward a follower's read of a moved, watched slot | The same | kept |
| Refuse a read or write that could overtake a redirected one | `DEL` passes `GET` | kept |
| Refuse go-redis's `WATCH` just after a start | `Watch` reports a success without running | kept |
| Ping a leader before redirecting ioredis to it | Writes are reordered without an error | kept |

The rows that name a script, and the last one, were measured. The others follow from the tests and bug entries of their rules.

**A wrong guess.** The ping was deleted first, as a rule that only narrows a race. But with a plain kill of the leader, 3 of 5 pipelines of ten `RPUSH` were reordered without it and 0 of 5 with it.
On Valkey, 4 of 5 failed and none was reordered. With `SET`, that order loses the newer value, so the ping came back.

`phpredis_loses_watch_between_handovers` lost 9 of 16 deposits before and 7 of 16 after, in one run each. Only a required watch or a router ends that.

**Considered.** Errors alone under `WATCH` would need no forwarding of writes. But every check-and-set that spans a cutover would then throw instead of getting null.

**Tests.** `TestRouterHidesTheFaultsOfDirectConnections` in `test/knownbugs` runs the scripts through a router.
