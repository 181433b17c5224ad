# `import release` named no slot after the source had restarted

**Found by** an independent test of earlier leads, on real processes.

**How it showed.** The source restarted with a new replication ID, took writes, and was lost before its snapshot. The release named no slot, with 200 of 200 keys out of date.

**Cause.** The importer saved only offsets of the history that it had received, and the release took the absence of such a record for completeness.

**Fix.** Each poll records whether the primary has another history, which includes a promotion behind the received offset. It also records when an undisputed primary last answered. The release reports both for each shard.

**Cost.** One write of a state file for each shard every 5 s.

**Test.** `TestReleaseNamesTheSlotsOfARestartedSource` in `test/importexport`, and `TestOnlyTheSolePrimaryWithTheReceivedHistoryConfirmsItsOffset`.
