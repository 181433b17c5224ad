# A node died of SIGPIPE after the reader of its log had exited

**Found by** an independent test of the process environment.

**How it showed.** The log collectors restarted, which closed the pipes on standard error. The nodes served on until the leader was killed. Both followers then logged the election, and died.

**Cause.** Go ends a process whose write to standard error meets a closed pipe, unless it handles SIGPIPE.

**Fix.** `slotkv node` and `slotkv controller` ignore SIGPIPE. The other commands keep the default, so they still end in a shell pipeline.

**Test.** `TestNodesMigrateAndFailOverWithoutAReaderOfTheirLogs/closed`.
