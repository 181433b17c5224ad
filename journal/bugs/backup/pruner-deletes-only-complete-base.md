# Pruning deleted the only complete base

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The latest base lacked a file, so restores used the previous one. Once the horizon passed the incomplete base, all times up to the next were lost.

**Cause.** The pruner assumed that every base had its files.

**Fix.** It lists the bases that the horizon needs, and for an incomplete one also keeps the earlier base and its log. [A damaged base](pruner-deletes-base-before-damaged-one.md) needed another rule.

**Cost.** One listing for each such base at each run.

**Test.** `TestPruningKeepsTheBaseThatReplacesAnIncompleteOne` in `test/archive`.
