# A full log pipe hung migrations without a rollback

**Found by** an independent test of the process environment.

**How it showed.** The reader of one leader's standard error stalled. The node kept its leadership, and its migrations neither completed nor rolled back within 100 s.

**Cause.** Every goroutine wrote its log lines itself, some under the mutex that a migration's timeouts need.

**Fix.** One goroutine writes the log from a queue of 4,096 lines (`logqueue`). A caller waits for its line only while the output keeps up, and at most 5 ms, so a crash normally loses no line. Moving single log calls out of their locks would have left the kind. **Cost:** beyond the queue, lines are dropped and counted.

**Test.** `TestNodesMigrateAndFailOverWithoutAReaderOfTheirLogs/full`, and `TestStalledOutputDelaysOneWriteAndLosesOnlyReportedLines`.
