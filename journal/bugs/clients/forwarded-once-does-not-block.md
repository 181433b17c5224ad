# `ONCE` with `BLPOP` did not block in a forwarded pipeline

**Found by** an independent test of the stock clients.

**How it showed.** With ioredis's `scaleReads`, `ONCE token 60 BLPOP queue 0` behind another write returned null at once.

**Cause.** The grouping tested the flags of `ONCE`, not those of the wrapped command, and a group runs as a transaction.

**Fix.** It tests the wrapped command.

**Test.** `TestBlockingCommandUnderOnceIsNotGrouped` (removed in 95bd76b0).
