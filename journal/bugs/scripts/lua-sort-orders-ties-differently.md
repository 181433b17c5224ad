# `table.sort` ordered equal elements differently from Valkey

**Found by** an independent test of the commands.

**Symptom.** A sort by one field returned ties in another order, and an invalid comparator raised no error.

**Cause.** It used Go's sort.

**Fix.** It is a quicksort with the pivots of Lua 5.1. Its quadratic worst case ends at the time limit.

**Test.** `TestLuaEdgeCasesMatchValkey`.
