# `SCAN` of one hash tag was empty on the former owner of its slot (partly fixed)

**Found by** an independent test of the clients.

**Symptom.** After a migration, go-redis's `Scan` with the pattern `{player}:*` returned none of 50 keys and no error. A scan of any client ended early if the slot moved between two pages.

**Cause.** go-redis routes such a scan by the tag and reloads its map only after `MOVED` or 60 s. `SCAN` is never redirected.

**Partial fix.** The former owner forwards the page to the slot's owner if the cursor is inside the slot. A scan that begins on the former owner is still empty, as with Valkey.
go-redis's `ForEachMaster` sends the same bytes on the same connections, so `MOVED` would make it fail. Forwarding the first page of go-redis was tried: an independent test
of the commands then got 100 keys for 50 from `ForEachMaster`, even 80 s after the move. That broke programs that worked with 0.3.0, and was reverted.

**No other reply reloads the map.** An empty page with a cursor and an `SMIGRATED` push would send only the routed scan to the new owner. But in the source of go-redis 9.24, `NewClusterClient`
reloads on that push only if the application has set `MaintNotificationsConfig`, so this was not built. With defaults, only an error does, and `ForEachMaster` returns every error.

Closing the connection fails `ForEachMaster` too, because its clients do not retry. The one difference is that it has just read the slot map from a random node, and no field of a request ties that connection to the scan's.

**Test.** `TestScanOfOneTagFollowsItsSlot`, and the known-bug script `tag_scan_on_former_owner_is_empty` for the rest.
