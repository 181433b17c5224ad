# `unavailable_replies_total` missed the replies of a fenced slot

**Found by** an independent test of the operator's tools.

**How it showed.** After an interrupted restore, 0 of 20 `UNAVAILABLE` replies were counted.

**Cause.** Only the refusals of the routing were counted, not the errors of a command. `unknown_outcomes_total` likewise missed those of `FLUSHALL` and of forwarded commands.

**Fix.** The errors of commands are counted by their code, on the node that has produced them. A fence refuses a transaction as a whole, before its first command, so the refusal is the reply of `EXEC` and counts once.

**Test.** `TestMetricsReportAFence`, for a command and a transaction.
