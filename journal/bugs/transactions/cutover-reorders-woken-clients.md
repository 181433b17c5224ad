# A cutover or failover just after a push reordered the woken clients of one router (partly fixed)

**Found by** an independent test of the core. 391 to 1,520 of 2,000 clients got another's element, and the pusher's next `LLEN` counted elements that they should have taken. No element was lost.

**Cause.** The hold redirected the pops that had not run yet. On the new owner, a wait that finds an element runs without being queued, so its rank has no effect.

**Fix.** The hold waits while a client of the moving slots is woken and has not run, as it does for a backlog of writes: for up to 10 s after the stream has caught up.
Refusing the hold after the gates had closed worked too, but had no bound and delayed large writes.

**Cost.** A stalled client delays a cutover by up to 10 s, during which no request is held. With 2,000 busy clients in `BLPOP` or `XREAD`, ten migrations each took 1.1 to 1.6 s, and 1.2 to 1.8 s before.

**What remains.** A failover gives no such chance: 247 to 731 of 2,000 clients got a later element than their successor. So does a cutover after those 10 s, or a push between the check and the hold.
[Ordering the waits in the router](../../blocked-order-at-cutover.md) did not fix it.

**Test.** `TestWokenClientPostponesOnlyTheHoldOfItsSlot`. The known bug `failover_after_push_reorders_blocked_clients` shows the rest.
