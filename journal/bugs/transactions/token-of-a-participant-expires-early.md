# The token of a prepared part expired before its commit

**Found by** an independent test of `ONCE token 1 INCR key` in a participant whose decider took 1.1 s. An immediate retry applied it again.

**Cause.** The leader counted the TTL from the commit of the prepare.

**Fix.** The part's record lists its tokens, and the step that commits it registers them.

**Test.** `TestTokenOfAParticipantLastsFromItsCommit` in `internal/router`.
