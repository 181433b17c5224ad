# A niced process made a migration refuse the writes of a closed loop with think time

**Found by** an independent test of overload. 200 direct connections waited 50 ms between writes. When the near follower died during a move, all writes to the moving slot were refused for a second, although none took over 100 ms.
With `--on-divergence refuse`, the migration rolled back.

**Cause.** The lower rate at a higher concurrency looks like a [queue in the clients](../../client-queue.md). That rule needs busy processors, and one process under `nice -n 19` counted as such, although the node got all the CPU time that it asked for.

**Fix.** Nice time counts as idle, unless the node itself is niced. The finder's script then had no refusal in 50,525 writes.

**Cost.** Beside processes with a low positive nice value, which do compete with the node, a real queue goes unnoticed, as in 0.5.0.

**What remains.** Such a loop is still refused if processes of normal priority keep the processors over 85% busy. The node's own wait for a processor would be a better measure, but was not tried.

**Tests.** `TestNiceTimeIsIdleUnlessTheProcessIsNiced`, `TestClosedLoopWithThinkTimeIsNotRefusedDuringAMigration`.
