# A restart of the archive changed its base interval

**Found by** an independent test of the archive on real processes.

**How it showed.** After `--retention 1h --base-interval 24h`, a stop and a plain start, the interval was 1 h. A limited default also outlasted a longer retention.

**Cause.** The start limited every inherited interval to the retention, and stored only the result.

**Fix.** `periods.json` also holds the interval that was given. In a file of 0.5.0, one that equals the default counts as not given.

**Cost.** None.

**Test.** `TestRestartKeepsAGivenBaseIntervalAndRecomputesTheDefault` in `test/archive`.
