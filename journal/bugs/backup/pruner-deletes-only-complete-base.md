# Pruning deleted the only complete base

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The latest base lacked a file, so restores used the previous one. Once the horizon passed the incomplete base, all times up to the next were lost.

**Cause.** The pruner assumed that every base had its files.

**Fix.** It lists the bases that the horizon needs, and for an incomplete one also keeps the earlier base and its log. It reads no contents, so it still prunes the predecessor of a damaged base.

**Cost.** One listing for each such base at each run.

**Test.** `TestPruningKeepsTheBaseThatReplacesAnIncompleteOne` in `test/archive`.
