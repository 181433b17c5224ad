# Lua's `next` rejected a key that was only assigned nil (partly fixed)

**Found by** a comparison with Valkey.

**Symptom.** `local t = {} t.a = nil return next(t, 'a')` raised an error. Valkey accepts it.

**Cause.** Lua 5.1 gives a key a node even for a store of nil. gopher-lua does not list it, and `next` checked only that list.

**Fix.** `next` also searches the [table's layout](lua-length-with-gaps.md), and returns the pair of the next node as Lua does. A table beyond the [budget of layouts](lua-layouts-exceed-limits.md) still raises the error.

**Test.** `TestLuaEdgeCasesMatchValkey`. The known bug `replies_differ_from_valkey` shows the remainder.
