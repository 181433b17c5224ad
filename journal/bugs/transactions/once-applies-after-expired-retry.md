# A `ONCE` applied after its retry had got `EXPIRED`

**Found by** an independent test of the core. A `ZUNIONSTORE` of 100,000 members under `ONCE` started before its deadline. A retry after the deadline got `EXPIRED`, `EXISTS` found no token, and the first attempt applied 250 to 380 ms later.

**Cause.** A multi-entry write releases its locks between its parts and takes effect with the last, but `ONCE` checked the deadline only at the start.

**Fix.** `ONCE` checks it again under the locks of the last part, and rolls back with `EXPIRED`. A retry that waits for the first attempt was the other option. It would have left `EXISTS` after the deadline without a meaning.

**Cost.** A multi-entry write that runs past its deadline is discarded.

**Test.** `TestOnceRollsBackAMultiEntryWriteThatPassesItsDeadline`.
