# A Lua table could not hold the keys 1048576 and 1048577

**Found by** an independent test of the commands.

**Symptom.** A set of a few consecutive IDs failed with the limit of consecutive elements.

**Cause.** The limit looked only at those two keys.

**Fix.** It applies only if the table's sequence reaches them.

**Test.** `TestLuaEdgeCasesMatchValkey`.
