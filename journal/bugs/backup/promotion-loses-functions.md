# A promotion and a switch lost acknowledged function libraries

**Found by** a tester, on real processes.

**How it showed.** `FUNCTION LOAD`, a `SET` and a promotion left the key without the function. During a switch the old primary acknowledged 760 loads that the new one lacked.

**Cause.** The follower polled the primary's catalog every 5 s, independently of the cut, and no fence covered the catalog.

**Fix.** Pages carry the catalog's changes, which slot 0 stores with the cut. The controllers of a standby accept only copies, and a switch gives the old primary that role before its last fence.

**Test.** `TestPromotionHasTheFunctionsOfItsCut` and `TestSwitchLosesNoFunction` in `test/archive`.
