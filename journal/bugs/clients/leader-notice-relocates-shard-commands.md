# After a leader notice, node-redis ran KEYS and FLUSHALL on another shard

**Found by** an independent check of [the fix for its WATCH](leader-notice-drops-watch.md), which caused it. After a leader's death, `keys()` returned 48 of 100 keys, and `flushAll()` on that node's client emptied the announcer's shard.

**Cause.** node-redis sends every queued command without a slot to the notice's last destination.

**Fix.** After a notice, the announcer refuses that connection's commands on the whole shard with `UNAVAILABLE`: reads for 7 s, and writes for 30 s. The client relocates within 5 s, unless it is stalled itself.
Cost: its other such commands fail for that time too, because a node cannot tell them apart.

**Test.** `TestShardWideCommandsOfNodeRedisAreRefusedAfterANotice` (removed in 63e59472) in `internal/server`.

**Still open.** A client whose event loop blocked for 31 s after the notice, and which then called `flushAll()`, emptied the announcer's shard. No fix was tried.
The known bug `stalled_node_redis_flushes_another_shard` shows it.

**Later.** [The notices were removed](../../leader-notices-removed.md), with their guard and its tests.
