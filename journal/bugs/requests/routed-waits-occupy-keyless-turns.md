# Routed `WAIT`s beside a dead follower got other commands refused

**Found by** an independent test of the [fix of `WAIT`](routed-wait-counts-majority.md), which had caused it. With 1,000 waiting clients, most of them and of the `SCAN`s and `DBSIZE`s of others failed.

**Cause.** Each wait slept on the leader for up to 0.9 s, within a turn of the class of commands without a key.

**Fix.** The leader answers at once with the count and the log index, and the router polls for that index.

**Cost.** A follower that returns is noticed up to 250 ms later.

**Test.** `TestWaitsForAMissingFollowerDelayNoOtherCommand`.
