# The messages of a transaction across slots were reordered

**Found by** an independent test. Five messages from three slots arrived as 1, 2, 4, 5, 3.

**Cause.** The router joined the messages part by part.

**Fix.** Each message carries the index of its queued command.

**Test.** `TestMessagesOfATransactionAcrossSlotsFollowItsCommit` in `internal/router`.
