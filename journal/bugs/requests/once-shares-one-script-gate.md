# Long scripts under `ONCE` got every `ONCE` of the shard refused

**Found by** an independent test of the core. With scripts of 10 ms on 40 hash tags, 15 of 20 `ONCE ... INCR` on idle slots failed. Release 0.5.0 served them.

**Cause.** Every `ONCE` command and every transaction with a script or a token had one class at the [gates of long scripts](../../script-overload.md). The gate for the whole shard ignores the slot.

**Fix.** A command has the class of its script, and a transaction that of its set of scripts. A request without a script passes the gates.
The first fix gave a transaction the class of its first script. An independent test then got a cheap script refused that long transactions began with.

**Cost.** None measured. `ONCE` looks up its command once more.

**Test.** `TestLongScriptsUnderOnceOrInTransactionsDelayNoOtherSuchRequest`.
