# Lua's `#` of a table with gaps differed from Valkey's (partly fixed)

**Found by** a differential test against Valkey.

**Symptom.** After `nil` was stored inside a sequence, `#`, `unpack` and `table.insert` could use another border.

**Cause.** The border depends on the size of Lua's array part, which changes when the hash part is full. slotkv only estimated that moment, and ignored stores of `nil` and of strings.

**Fix.** A table that uses both parts records the position of each key by Lua 5.1's rules, with Valkey's string hash. That costs 24 bytes for each node of its hash part.
A pure array keeps Lua's size as its capacity. A table records its keys from the first one that a store adds, within a [budget for each run](lua-layouts-exceed-limits.md).
That takes about 2 µs for each such table.

**Test.** `TestLuaLengthOfTablesWithGapsMatchesValkey`, in which 40,000 random programs agreed.
