# A restore failed on a prepared part whose decider it had fenced

**Found by** an independent test that killed a router during a restore. The restore was cancelled within three tries.

**Cause.** The fence of a participant waits for its parts, but a fenced decider refused their `Query`. A restore of some slots also kept tags of other slots locked.

**Fix.** A slot that a restore or an import has fenced loads its decisions, which survive both, and answers `Query` and `Forget`.

**Test.** `TestRestoreResolvesAPartWhoseDeciderItHasFenced` in `test/archive`.
