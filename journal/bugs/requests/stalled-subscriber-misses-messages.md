# A slow subscriber missed messages without a sunsubscribe

**Found by** an independent test, in which the leadership left and returned while a subscriber was 8 MB behind.

**Cause.** The connection only checked, when it could write again, that its node served the slot at that time.

**Fix.** Each loss of the slot ends the subscription.

**Test.** `TestStalledSubscriberLearnsThatItsSlotWasAway` in `internal/server`.
