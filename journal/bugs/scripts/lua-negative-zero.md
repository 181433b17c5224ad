# Lua's arithmetic returned 0 instead of -0

**Found by** an independent test of the commands.

**Symptom.** `tostring(x * -1)` was `0` for an `x` of 0, and `1 / (x * -1)` had the wrong sign.

**Cause.** gopher-lua stores every result that equals a small integer as a preallocated value, and -0 equals 0.

**Fix.** The four arithmetic instructions are wrapped, through `go:linkname` to the library's table of handlers, and store -0 themselves. A function call for each operation would
have changed the limits on registers and instructions. Each operation is computed twice.

**Test.** `TestMathIsRoundedToNearest`, `TestLuaMathMatchesValkey`.
