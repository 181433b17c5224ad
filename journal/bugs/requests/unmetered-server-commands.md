# Replies of server commands were not charged to client memory

**Found by** an independent test of the limits.

**Symptom.** Concurrent `CLUSTER SLOT-STATS` took a node with `--memory 256MiB` to 401 MiB, and `COMMAND DOCS` to 840 MiB.

**Cause.** The first built its rows and a tree of values without a charge. Commands of the connection ran with a stopped meter.

**Fix.** `CLUSTER SLOT-STATS` charges its rows and writes the reply directly. `COMMAND`, `ECHO`, `LATENCY HISTOGRAM` and `PUBSUB` run under the meter, so a large reply can now get `OOM`.
[`CLIENT LIST` and `SLOWLOG GET`](client-list-exceeds-memory.md) followed later.

**Test.** `TestRepliesOfServerCommandsAreChargedToClientMemory`.
