# The automatic mode cancelled a plan that was copying data

**Found** by an independent test of migrations. Under an import limit, the plan of a window was cancelled after 15 minutes.

**Cause.** Only the start and the end of a migration counted as progress.

**Fix.** The progress reports of its running migrations count too.

**Test.** `TestPlanIsNotStalledWhileAMigrationCopies`.
