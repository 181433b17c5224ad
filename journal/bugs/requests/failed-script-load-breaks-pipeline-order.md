# A pipeline continued behind a transaction whose `SCRIPT LOAD` had met an outage

**Found by** an independent test of the router. With another shard down, a transaction with `SCRIPT LOAD` and `RPUSH` got `EXECABORT`, and the next `RPUSH` of the pipeline ran. A retry of the transaction inverted the two. No release has it.

**Cause.** A command that failed while it was queued only marked its transaction, whose slot may not be known by then.

**Fix.** `EXEC` raises the barrier of its slot if a queued command was refused or had an unknown outcome.

**Test.** `TestFailedScriptLoadInATransactionRefusesTheRestOfItsSlot`.
