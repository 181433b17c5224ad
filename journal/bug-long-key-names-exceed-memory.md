# Keys with names of megabytes take a node beyond `--memory`

**Found by** an independent test of migrations.

**Symptom.** After 60 writes of keys with names of 4 MB, a node with `--memory 256MiB` had peaked at 942 MiB, and reached 632 MiB after a restart.

**Cause.** The name is part of the storage key, and Pebble and the point reader keep the smallest and largest key of each table. They were 329 of 471 MB in a heap profile.

**Fix.** The store measures those bounds, and estimates the ones that its next checkpoints will add. The record cache shrinks by that much, up to half.
Beyond it, a client's write that adds a storage key above 16 KiB gets `OOM`. Reads, overwrites and `DEL` continue, and stored data opens as before.
A fixed limit on names would have refused programs that stay within the budget, and storing names under their hash needs a conversion of existing keys.

**Cost.** At 256 MiB a shard takes 5 names of 4 MB, or 210 of 500 KB. A migration is not refused, so it can bring a shard above the limit.

**Test.** `TestClientsAddLongKeysOnlyWithinTheirMemory`. The reproduction peaks at 219 MiB.
