# A pooled request kept the script of a released frame

**Found by** an independent test of migrations.

**Symptom.** A follower ended with `SIGSEGV` in `scriptGate.leave` after 5 to 14 cutovers.

**Cause.** Only `EVAL` set `Request.Script`, and only `scriptGate.leave` cleared it, which a redirected read on a follower never reached. The batch's next transaction was classified by bytes that another call overwrote meanwhile.

**Fix.** Every operation assigns `Script`, and the gate classifies a request once. `batch.detachTurn` rebuilds the request from its callbacks alone, for direct and routed batches.
Test builds now also overwrite input buffers, queued commands, replies and the arena of modified keys at their release.

**Cost.** One hash of the script's body or digest for each `EVAL`.

**Test.** `TestPooledBatchKeepsNothingOfItsRequest`. A request now holds only a hash of its script.
