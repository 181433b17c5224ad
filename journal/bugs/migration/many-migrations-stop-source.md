# 1,000 admitted migrations took their source down

**Found by** an independent test of migrations.

**How it showed.** One `CLUSTER MIGRATESLOTS` with 1,000 clauses made the source's leader miss its heartbeats on four cores. Each new leader restarted all exports.

**Cause.** The only limit was 1,024 migrations in the cluster, and each export reads the log and runs timers under the replica's mutex.

**Fix.** The controllers' leader refuses a request that would give a shard more than 32 exports, or more imports than 32 and one for each shard. Plans keep the same limit whatever `--moves-per-shard` is, which an independent test found missing. The check precedes the log, so no apply changes. **Cost:** a caller with more migrations must combine their ranges or wait.

**Test.** `TestMigrationsOfOneShardAreLimited` and `TestPlanKeepsTheMigrationLimitOfAShardWhateverTheSettings`.
