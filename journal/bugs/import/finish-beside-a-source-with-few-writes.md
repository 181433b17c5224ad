# `--finish` accepted a source that was not paused

**Found by** a check of the promises, with a source of 2 to 5 writes a second.

**How it showed.** The command succeeded, and the later writes were lost.

**Cause.** It noticed only writes between its catch-up and the release, which is a short time for little data.

**Fix.** The last observation is at least 3 s after the first. Asking the source for its pause was rejected: Redis does not report it, and an operator may stop the applications instead.

**Cost.** The write pause lasts at least 3 s.

**Test.** `TestFinishNoticesASourceWithFewWrites` in `test/importexport`.
