# Replies of server commands were not charged to client memory

**Found by** an independent test of the limits.

**Symptom.** Concurrent `CLUSTER SLOT-STATS` took a node with `--memory 256MiB` to 401 MiB, and `COMMAND DOCS` to 840 MiB.

**Cause.** The first built its rows and a tree of values without a charge. Commands of the connection ran with a stopped meter.

**Fix.** `CLUSTER SLOT-STATS` charges its rows and writes the reply directly. `COMMAND`, `ECHO`, `LATENCY HISTOGRAM` and `PUBSUB` run under the meter, so a large reply can now get `OOM`.
[`CLIENT LIST` and `SLOWLOG GET`](client-list-exceeds-memory.md) followed later.

**Test.** `TestRepliesOfServerCommandsAreChargedToClientMemory`.

A follower's copy of a forwarded reply is charged only once it waits to be sent. The leader's meter bounds those that are in transit: with 32 clients that sent `KEYS` to a follower,
and replies of 1.5, 4 and 10 MB, the follower peaked at 212 to 225 MiB with `--memory 256MiB`. So it was left.
