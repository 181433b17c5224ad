# `TIME` through a router can fail while one shard hangs (open)

**Found by** an independent test of [the fix of `TIME`](time-differs-from-expiry-clock.md), in three of three runs. The reply is an error, and never a wrong time.

**Cause.** A router picks a shard with whose leader it has contact. An idle stream counts as contact until a request tests it, so the first `TIME` can go to a shard that hangs. The next succeeds. 0.5.0 answered from the router's own clock.
A transaction without keys keeps its connection's slot, as in 0.5.0, so it fails throughout the outage.

**Not attempted.** The first case needs pings on idle streams, or a second attempt on another shard within one deadline.

**Test.** The expected failure is `time_fails_with_hung_shard`.
