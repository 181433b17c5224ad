# `SCAN` of one hash tag was empty on the former owner of its slot

**Found by** an independent test of the clients.

**Symptom.** After a migration, go-redis's `Scan` with the pattern `{player}:*` returned none of 50 keys and no error. A scan of any client ended early if the slot moved between two pages.

**Cause.** go-redis routes such a scan by the tag and reloads its map only after `MOVED` or 60 s. `SCAN` is never redirected.

**Fix.** The former owner forwards the page to the slot's owner if the cursor is inside the slot. It also forwards a first page of go-redis, if the slot left later than 65 s
before the connection's previous command. `MOVED` was rejected, because go-redis's `ForEachMaster` sends the same bytes on the same connections and would fail. It now
gets those keys from both shards during that time, which Valkey's contract of `SCAN` allows. A client that has been idle since before the move, and opens a new connection
over 65 s after it, cannot be told from one that scans every shard; its first scan is empty, as with Valkey.

**Test.** `TestScanOfOneTagFollowsItsSlot`.
