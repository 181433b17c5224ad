# Lua's `#` of a table with gaps differed from Valkey's

**Found by** a differential test against Valkey.

**Symptom.** After `nil` was stored inside a sequence, `#`, `unpack` and `table.insert` could use another border.

**Cause.** The border depends on the size of Lua's array part, which changes when the hash part is full. slotkv only estimated that moment, and ignored stores of `nil` and of strings.

**Fix.** A table that uses both parts records the position of each key by Lua 5.1's rules, with Valkey's string hash. That costs 24 bytes for each node of its hash part.
A pure array keeps Lua's size as its capacity. A table of only other keys records nothing, so that records stay cheap; when it gets its first index, its keys count as those of one constructor.

**Test.** `TestLuaLengthOfTablesWithGapsMatchesValkey`, in which 40,000 random programs agreed.
