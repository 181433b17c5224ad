# Tracked keys prolonged a cutover and stopped the writes of all slots

**Found** by an independent test of migrations. With a million tracked keys, writes took 0.8 s, also on a slot that did not move.

**Cause.** The apply of `Handoff` built every invalidation.

**Fix.** Another goroutine notifies the watchers of lost slots. A slot that returns first waits for it, so no `WATCH` outlives a handoff.

**Test.** `TestWatchersDelayTheReturnOfASlotButNotItsLoss`.
