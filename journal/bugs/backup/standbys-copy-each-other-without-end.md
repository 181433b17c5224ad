# Two clusters that followed each other nested their staged changes without end

**Found by** a tester, who stepped `standby switch` with SIGSTOP and killed it between the old primary's cut and the seal.

**How it showed.** With followers in both directions, two idle clusters wrote 170 MB in 45 s, at a rising rate.

**Cause.** A standby staged every change of its primary, including that cluster's own record of staged changes.

**Fix.** A change without any record that a standby applies is not staged.

**Test.** `TestStandbyDoesNotStageTheStagingOfAnother` in `internal/redis/keyspace`.
