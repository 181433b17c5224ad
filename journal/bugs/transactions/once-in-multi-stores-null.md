# `ONCE` of a blocking command inside `MULTI` stored a null reply

**Found by** an independent test that followed a reading of the code.

**Symptom.** Later calls with the token returned null although the list had an element.

**Cause.** Inside a transaction a blocking command replies with null instead of waiting, and `ONCE` stored that as any other
reply.

**Fix.** A command that skips its wait says so, and `ONCE` then stores no token. That covers the pops, the moves and the stream
reads.

**Test.** `TestOnceStoresNoTokenForABlockingCommandThatCannotWait`.
