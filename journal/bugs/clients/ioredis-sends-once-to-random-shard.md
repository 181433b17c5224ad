# ioredis sends ONCE to a random shard unless its key is named (open)

**Found by** an independent test of the stock clients. 100 purchases read the slot map 66 times.

**Cause.** ioredis takes key positions from a built-in table, which no server can extend.

**Fix.** The manual shows how to give it the key. The reproduction was rerun in that form.
`ASK` instead of `MOVED` was tried. It removed the reads of the map, but 32 of 100 purchases still waited for another shard's paused leader, which no live node can prevent. [It can also end the client's process](read-overtakes-write-in-long-pipeline.md).

**Test.** `TestNodeClients` in `test/clients` uses the form and checks its slot. `once_waits_for_another_shard` in `test/knownbugs` shows the remainder.
