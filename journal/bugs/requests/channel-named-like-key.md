# Writes to a key with a channel's name delayed messages by seconds

**Found by** an independent test of the stock clients.

**Cause.** A subscription watched the key of its name to learn of a cutover, and checked each notification with a quorum.

**Fix.** A new kind of watch ignores writes.

**Test.** `TestWritesToAKeyDoNotConcernTheChannelOfItsName` in `internal/server`.
