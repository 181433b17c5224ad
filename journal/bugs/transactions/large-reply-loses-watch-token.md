# After a large reply, a router's EXEC overwrote another client's write

**Found by** an independent test of the router. After `WATCH` and an `XREADGROUP` reply above 64 KiB, about 1 in 100 transactions lost a concurrent deposit.

**Cause.** The header of a reply of several frames was copied field by field, without its watch token. That still referred to the stream's input buffer, where a later reply put a newer token.

**Fix.** `wire.Reply.Clone`, beside the fields, copies all of them.

**Cost.** None.

**Test.** `TestReplyOfSeveralFramesKeepsItsWatchToken`.
