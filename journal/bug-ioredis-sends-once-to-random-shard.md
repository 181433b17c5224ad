# ioredis sent ONCE to a random shard

**Found by** an independent test of the stock clients. 100 purchases read the slot map 66 times.

**Cause.** ioredis takes key positions from a built-in table, which no server can extend.

**Fix.** The manual shows how to give it the key. The reproduction was rerun in that form.

**Test.** `TestNodeClients` in `test/clients` uses the form and checks its slot.
