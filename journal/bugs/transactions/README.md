# Bugs of `WATCH`, `ONCE` and blocking commands

Common causes:

- A token's lifetime counted from the execution, while a commit has no bound.
- A watch existed only on one leader, and the transaction reached another.
- Woken clients raced with each other and with new commands.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [A watch with many forwarded commands got MOVED, and its transaction ran unwatched](active-watch-counts-as-abandoned.md)
- [A backlog of unrelated commands made ioredis drop a WATCH after a cutover](backlog-drops-watch.md)
- [A later command took the element of a blocked client after 225 ms](blocked-client-is-overtaken.md)
- [At a cutover, commands with several keys waited for the redirects of all clients blocked on their tag](blocked-clients-delay-cutover.md)
- [Blocked clients got other elements than in Valkey if one request filled several keys](blocked-clients-ignore-push-order.md)
- [With a client-side cache, WATCH through a router lost updates](cached-read-under-watch-loses-update.md)
- [The cluster objects of ioredis, redis-py and phpredis drop a WATCH by themselves (open)](clients-drop-watch-by-themselves.md)
- [A blocked pop took elements for a TLS client that had closed](closed-tls-client-still-pops.md)
- [A cutover or failover just after a push reordered the woken clients of one router (partly fixed)](cutover-reorders-woken-clients.md)
- [One distant deadline kept all results of its slot for up to an hour](distant-deadline-postpones-sweep.md)
- [The example's sale never committed under the manual's required watches](example-sale-never-commits.md)
- [EXEC committed unwatched after WATCH had got CROSSSLOT](exec-commits-after-rejected-watch.md)
- [`EXPIRE` let a `ONCE` with a deadline apply twice](expire-ends-token-before-deadline.md)
- [`EXPIRE` with `GT` shortened a `ONCE` token](expire-gt-shortens-token.md)
- [`EXPIRE` on a `ONCE` token had no effect after a migration or failover](expire-ignored-on-token.md)
- [A required watch has three gaps that no node can close (open)](gaps-of-a-required-watch.md)
- [With reads from followers, a handover and then a cutover dropped a WATCH](handover-before-cutover-drops-watch.md)
- [After a large reply, a router's EXEC overwrote another client's write](large-reply-loses-watch-token.md)
- [Over 128 blocked clients that woke at once got other elements than in Valkey](many-woken-clients-ignore-push-order.md)
- [ioredis lost a WATCH of over a minute after a cutover (partly fixed)](old-watch-counts-as-abandoned.md)
- [A `ONCE` applied after its retry had got `EXPIRED`](once-applies-after-expired-retry.md)
- [`ONCE` built 64 MB of a reply that it could not store](once-builds-oversized-reply.md)
- [`ONCE` of a blocking command inside `MULTI` stored a null reply](once-in-multi-stores-null.md)
- [The retry of an applied `ONCE` got `OOM` on a full disk](once-retry-refused-on-full-disk.md)
- [A script under `ONCE` published at each retry](once-script-publishes-twice.md)
- [`ONCE` applied twice if a failover or cutover followed a commit that was slower than its TTL](once-token-expires-at-takeover.md)
- [`ONCE` applied a command twice if the command outlasted the token's TTL](once-token-expires-before-commit.md)
- [A `ONCE` token expired while its large transaction committed](once-token-expires-during-spilled-commit.md)
- [A `ONCE` token expired while its log entry committed](once-token-expires-in-large-entry.md)
- [A `ONCE` token that had passed through another server gave `WRONGTYPE`](once-token-through-another-server.md)
- [Every push ran all waiters under ONCE](once-waiters-all-wake.md)
- [A client's own `XACK` aborted its `WATCH` through a router](own-xack-aborts-routed-watch.md)
- [A client's own `XACK` aborted its `WATCH` of the stream](own-xack-aborts-watch.md)
- [Pipelined transactions passed the blocked clients of their router at a move](pipelined-transactions-pass-blocked-clients.md)
- [A planned stop closed watching connections, whose clients then committed unwatched](planned-stop-closes-watching-connections.md)
- [`LPOP` overtook a blocked client while the head of its queue timed out](pop-overtakes-waiter-at-timeout.md)
- [The recommended client timeouts lost the elements of blocking pops (partly fixed)](recommended-timeouts-lose-elements.md)
- [A refused transaction corrupted a concurrent `COPY`](refused-transaction-corrupts-copy.md)
- [After a refused WATCH, a pooled connection's next transaction got CROSSSLOT](refused-watch-causes-cross-slot.md)
- [A refused WATCH failed the pooled connection's next transaction on a healthy shard](refused-watch-fails-unrelated-transaction.md)
- [A refused WATCH left the next EXEC valid](refused-watch-leaves-exec-valid.md)
- [A committed transaction that is resent under a required watch gets null (open)](resent-watched-transaction-gets-null.md)
- [The retry of a watched transaction that overload had refused ran unwatched](retried-exec-runs-unwatched.md)
- [The retry of a committed transaction got null, although its ONCE token existed](retry-with-token-gets-null.md)
- [The second WATCH of a transaction got MOVED, and ioredis dropped the first](second-watch-drops-first.md)
- [A transaction that appended 400 KB exceeded the limit of 64 MB](small-appends-exceed-write-limit.md)
- [Woken clients lost the order of the pushes on a starved leader](starved-leader-ignores-push-order.md)
- [A batch that was pushed just before the timeouts of thousands of workers stalled its key](timeouts-during-a-batch-stall-key.md)
- [Thousands of idle workers on one key got their timeouts seconds late](timeouts-of-many-workers-are-late.md)
- [Deferred timeouts of clients with two keys stalled an empty key too](timeouts-on-two-keys-stall-both.md)
- [Idle client-side caches made WATCH and blocking commands fail with OOM](tracked-keys-take-watch-memory.md)
- [A router committed the transactions behind a rollback at which it disconnected phpredis](transactions-commit-behind-closing-rollback.md)
- [`TTL` omitted the extension of a `ONCE` token](ttl-omits-token-extension.md)
- [`EXEC` returned null when the former expiry of a watched hash's field passed](watch-aborts-at-former-field-expiry.md)
- [A watch in another slot failed the transaction with CROSSSLOT](watch-in-another-slot.md)
- [`EXEC` committed although a watched key of another slot had changed](watch-of-another-slot-misses-conflict.md)
- [WATCH could run again without end after an error](watch-spins-after-an-error.md)
- [The memory of former watches was never returned](watch-tables-keep-their-memory.md)
- [A watch token issued during a handoff stayed valid](watch-token-issued-after-handoff.md)
- [A woken blocking command that waited for memory stalled its hash tag for 20 s](woken-command-waits-for-memory-lease.md)
- [Woken blocking commands stalled the other keys of their hash tag](woken-commands-stall-other-keys.md)
- [An item was sold twice although its inventory required a watch](write-without-effect-needs-no-watch.md)
