# A router refused the first scan after a bulk load

**Found by** an independent test in which `SPOP` followed 3 million `SADD` members.

**Cause.** The command sorted the unflushed records for seconds and reported no progress, so the router fenced it.

**Fix.** A deferred sort reports progress.

**Cost.** One goroutine for each such sort.

**Test.** `requireSortCount` in `internal/shard/deferred_sort_test.go`.
