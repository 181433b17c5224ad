# The default throttle stalled the writes to a hot slot for 10 s

**Found** by an independent test of migrations. With an import limit of 50,000 keys/s, `slotkv bench --workload hot-slot --rate 80000 --pipeline 16 --cutovers 1` had 804,000 timeouts.

**Cause.** The throttle stopped reading a connection until its debt was covered. The excess load queued in the sockets and in the client, and a new connection for each request escaped it.

**Fix.** The throttle delays nothing. While its bucket is overdrawn, writes to the moving slots get `UNAVAILABLE`, unexecuted. Refusing only above a debt of 225 ms
was not built: the 1,024 outstanding writes of that load never owe more than 41 ms, while the client's queue grows.

A refusal also covers the connection's later commands on the slot that have arrived, and its writes for 100 ms, so a pipeline keeps its order unless it pauses for longer. A watched
`EXEC` gets null, so no client repeats it unwatched. Expiry is no longer charged to the clients.

The cost: a client that was slowed down now gets errors, and the slow log has no `throttle` part. `slotkv bench` first retried each refusal, and its own queue still timed out, as that of any
client must that insists on more than the admitted rate. Its open loop now drops and reports them.

**Test.** `internal/server/throttle_test.go`, and `TestThrottleConvergesThroughBackpressure`, which retries with `SETNX` to detect a refused write that applied.
