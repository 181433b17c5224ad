# One fence of a read-only user stopped all writes of a router

The user read the router's ID in `slotkv status --json`, and sent a fence with a high sequence number under it. Every later write of that router to the shard got `UNKNOWNOUTCOME`.

**Found by** an independent test of the guards and limits.

**Cause.** A fence needs only the router's ID, and the status published it.

**Fix.** The controllers keep and publish only a hash, which equals `run_id` in the router's `INFO`, and the router logs the same. Hashing there and not on the nodes lists a router once during an upgrade. A role check was rejected: routers of 0.5.0 name no user in a fence, and the write of a removed user needs one too. The keys of the deduplication table are unchanged. Fences under invented IDs could still evict every router from that table, so streams without a user who may write share a rate limit. A router now names the write's user in its fence.

**Cost.** An ID that a controller of 0.5.0 has published stays usable until that router restarts. While a read-only user exhausts the rate limit, a router of 0.5.0 with a read-only `--user` repeats its fences on a new leader until it has sent a write there.

**Test.** `TestStatusListsTheRunningRouters`, `TestFencesWithoutAUserWhoMayWriteCannotEvictARouter`, `FuzzShardStreamOfReadOnlyUser`.
