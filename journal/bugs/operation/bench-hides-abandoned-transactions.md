# `bench` hid that no `WATCH` purchase committed

**Found by** an independent test as a user, with the required watches of the manual. 402 of 402 purchases were abandoned, and the report showed no failure.

**Cause.** The purchase watched only the wallet, and wrote the inventory too. Only the JSON report counted abandoned transactions.

**Fix.** It watches every key that it writes, and the text report has the count. A transaction that loses eight races is a correct result under contention, so it does not change the exit code.

**Cost.** Two more watched keys in that operation.

**Test.** `TestPurchasesWatchTheirKeysAndReportWhenAbandoned`.
