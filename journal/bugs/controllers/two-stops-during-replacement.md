# Two stops were permitted during a replacement, and cost the shard its quorum

**Found by** an independent test of the operator's tools.

**How it showed.** `ok-to-stop` passed for a voter and for the learner. The replacement then ended, and the two stops left one of three voters.

**Cause.** Both checks counted the retiring replica.

**Fix.** The membership after the replacement must keep a majority too.

**Test.** `TestStopsDuringAReplacementKeepTheNextMajority`.
