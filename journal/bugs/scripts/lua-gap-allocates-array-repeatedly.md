# One store at a large index took a tenth of a script's time limit

**Found by** `TestLuaEdgeCasesMatchValkey`.

**How it showed.** A script of eleven stores near the index 1,048,576 exceeded the time limit once, at a load average above 200. It took 110 to 200 ms at a load of 120.

**Cause.** gopher-lua fills the gap before an index by appending, and so allocates and copies about five times the array.

**Fix.** `recordStore` allocates the array once.

**Test.** `TestStoreBeyondAGapAllocatesTheArrayOnce`.
