# `SORT` with `LIMIT` held a whole sorted set in memory

**Found by** an independent test of the commands.

**Symptom.** `SORT_RO ... LIMIT 0 1` of 300 MB took a node with `--memory 256MiB` to 456 MiB.

**Cause.** The search for the start of a scan over several runs turned on the page buffer, which then kept every page of the scan.

**Fix.** The buffer takes no more pages once that search has ended.

**Test.** `TestScanOfRunsBuffersFewPages`.
