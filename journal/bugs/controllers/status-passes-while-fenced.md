# `status` passed for up to a second after an election, while slots were fenced

**Found by** an independent test of the operator's tools.

**How it showed.** It exited with 0 and no warning during an incomplete restore.

**Cause.** A new leader's first heartbeat preceded its scan of the fences.

**Fix.** The leader scans at once, and reports that it serves only afterwards. Cost: `status` shows a new leader later by the time of that scan.

**Test.** `TestNewLeaderReportsItsFencesFromTheStart`.
