# `--finish` accepted a source that was not paused

**Found by** the promise check, with a source of 2 to 5 writes a second. The command succeeded within six attempts, and the later writes were lost.

**Cause.** It noticed only writes between its catch-up and the release. That took a fraction of a second once the comparison ran while following.

**Fix.** The last observation is at least 3 s after the first, which lengthens the write pause from 0.5 s. Asking the source for its pause was rejected: Redis does not report it, and an operator may stop the applications instead.

**Test.** `TestFinishNoticesASourceWithFewWrites`.
