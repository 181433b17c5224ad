# Filters that never polled took a leader beyond its memory

**Found by** an independent test of the message log, on real processes.

**Cause.** Each filter kept up to 4,096 matches without a charge.

**Fix.** Matches beyond 16 are charged to watch memory. Once half of that is used, a filter drops its older matches, and its router scans the log.

**Test.** `TestMatchesOfIdleFiltersStayWithinTheirMemory` in `internal/shard/messageindex`.
