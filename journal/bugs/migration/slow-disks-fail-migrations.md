# Migrations failed on disks whose syncs take 200 ms or more

**Found** by a test of degraded machines.

**Cause.** Two fixed timeouts each covered several syncs. The tenth hold had 325 ms for the writes in flight and a round at the destination. The recipient of a table
had 2 s for four syncs in a row, during which it reported no progress.

**Fix.** A repeated hold may take up to three times the measured commit and round, and at most 4 s. Nothing changes while those two take under 100 ms.
A recipient syncs its directories concurrently, and reports progress after each sync.

With syncs of 200 ms the pause took 0.1 to 1 s, and with 500 ms up to 2 s. Requests are redirected after 450 ms, as in any long cutover.

**Test.** `TestMigrationCompletesOnSlowDisks`.
