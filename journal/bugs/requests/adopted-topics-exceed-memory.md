# A read-only user could take a node's watch memory to twice its limit

**Found by** a reading of the fix for handovers. A test then showed it.

**Cause.** A poll that claimed adopted subscriptions could exceed the limit, and no budget paid for the excess.

**Fix.** The excess is charged to client memory until the watch memory is within its limit again. A check of the predecessor would not help, because a user can be its own.

**Cost.** A handover with full watch memory and full client memory disconnects subscribers.

**Test.** `TestAdoptedTopicsAboveTheLimitAreChargedToAnotherBudget`.
