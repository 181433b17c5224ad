# Scripts that stored nil in new fields exceeded `--memory`

**Found by** an independent test of Lua's tables.

**How it showed.** 100 clients each built 3,500 rows with `row.note = nil`, and took a node with `--memory 256MiB` to 790 MiB.

**Cause.** gopher-lua allocates a map of 32 entries for such a store, but the meter counts a hash part only if it has keys. The layouts of tables were not charged to client memory either.

**Fix.** The store is skipped, and layouts are charged.

**Test.** `TestStoreOfNilAllocatesNoHashPartAndItsLayoutIsCharged`.
