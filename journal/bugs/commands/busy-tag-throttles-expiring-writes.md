# Long scripts on one hash tag throttled the expiring writes of the whole shard

**Found by** an independent test of the commands.

**Symptom.** Pipelines of `SET ... PX` to other slots slowed to under a fifth of their rate.

**Cause.** The shard's one sweeper waited for the lock of the busy tag and fell behind, which delays writers.

**Fix.** A slot whose locks delay a sweep by 50 ms gets its own sweeper and its own backlog, until it has caused no such delay for
10 s. The first wait still delays the common sweeper.

**Test.** `TestBusyTagDelaysTheExpiryOfOtherSlotsOnlyOnce`.
