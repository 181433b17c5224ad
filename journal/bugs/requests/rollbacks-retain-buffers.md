# Failing writes under `pcall` kept unmetered copies of a script's effects

**Found by** a reading of the code; it was not seen on a running cluster.

**Symptom.** In a unit test, each rollback retained one copy of the effects, which may have 1 MB.

**Cause.** A rollback caps the write buffer, so the next write copies it. Every outgrown buffer was kept for the pool until the
transaction ended.

**Fix.** At most 16 are kept, and the collector frees the others unless a value still refers to them.

**Test.** `TestRollbacksRetainABoundedNumberOfBuffers`.
