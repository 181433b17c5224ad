# A client's own `XACK` aborted its `WATCH` of the stream

**Found by** a comparison with Valkey.

**Symptom.** `WATCH`, `XREADGROUP` or `XACK`, `MULTI`, `EXEC` on one stream returned null. Valkey executes it.

**Cause.** Consumer groups are part of the stream's value, and every change notifies its watchers. Valkey notifies none of them.

**Fix.** Such a command no longer notifies the watch of its own connection, unless it creates or expires the key. Other clients' watches are still notified, because
they may have read the group's state.

**Test.** `TestOnlyItsOwnGroupCommandsKeepAWatchValid`, `TestSessionsMatchValkey`.

**Another client's `XACK`** must keep aborting. The manual promises that `WATCH` guards a read of `XPENDING`. Client A watches, finds an entry pending, and queues its payment and `XACK`. If B pays and acknowledges it meanwhile, Valkey's rule pays twice. The shard cannot know whether A has read the group, because it may have done so on another connection. A null reply is always safe, and clients retry it.
