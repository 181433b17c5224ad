# Several Lua library functions differed from Lua 5.1 in edge cases

**Found by** an independent test of the commands.

**Symptom.** `select` refused a numeric string, `next` accepted an absent key, `error` kept a number, `assert` refused a numeric
message, an error in the handler of `xpcall` escaped, `getmetatable("")` was false, and `%x` was wrong from 2^63 on.

**Cause.** These functions were gopher-lua's, or had been written without those cases.

**Fix.** Each now answers as Valkey does.

**Test.** `TestLuaEdgeCasesMatchValkey`.
