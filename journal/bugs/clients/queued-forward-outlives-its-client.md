# A write that waited to be forwarded overwrote a later write of its client

**Found by** reading the code, and shown on a real cluster in five of five runs. While 64 forwarded transactions waited for a paused leader, a client sent another for a healthy shard, closed its connection, and wrote a new value on the leader. The old value replaced it.

**Cause.** The node checked for a closed connection before it waited up to 400 ms for its turn to call the leader, and not before a second or third hop.

**Fix.** It checks before each call. A call that has been sent can still apply after its client has gone, like any write with an unknown outcome.

**Test.** `TestDisconnectEndsTheForwardingBeforeTheNextCall` in `internal/server`.
