# Replies of server commands were not charged to client memory

**Found by** an independent test of the limits.

**Symptom.** Concurrent `CLUSTER SLOT-STATS` took a node with `--memory 256MiB` to 401 MiB, and `COMMAND DOCS` to 840 MiB.

**Cause.** The first built its rows and a tree of values without a charge. Commands of the connection ran with a stopped meter.

**Fix.** `CLUSTER SLOT-STATS` charges its rows and writes the reply directly. `COMMAND`, `ECHO`, `LATENCY HISTOGRAM` and `PUBSUB` run under the meter, so a large reply can now get `OOM`.
`CLIENT LIST` and `SLOWLOG GET` stay exempt, because an operator needs them when memory is exhausted.

**Test.** `TestRepliesOfServerCommandsAreChargedToClientMemory`.

Two later runs did not clearly exceed the budget with `CLIENT LIST`. Each connection sent it three times and read nothing, at `--memory 256MiB`.
The peak was 269 MiB with 900 connections and names of 1,000 bytes, and 252 MiB with 3,000 connections.
