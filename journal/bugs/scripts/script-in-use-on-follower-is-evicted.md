# A script that only followers ran was evicted as the least recently used

**Found by** an independent test that followed a reading of the code.

**Symptom.** `EVALSHA_RO` got `NOSCRIPT` after 500 new scripts.

**Cause.** Only the leader recorded uses.

**Fix.** Whenever new scripts have filled an eighth of the cache, a follower forwards the next run of each evictable script.

**Test.** `TestScriptInUseOnAFollowerIsNotEvicted`.
