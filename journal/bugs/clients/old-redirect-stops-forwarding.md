# One redirect stopped the forwarding of a slot's transactions for good

**Found by** reading the code. A client whose slot returned and left again got `MOVED` inside a transaction.

**Cause.** A transaction must not overtake a redirected command, and only an executed command ended that state.

**Fix.** It also ends after 10 s. Cost: a transaction can overtake a redirected command if their pipeline pauses for longer.

**Test.** `TestRedirectsOfAPipelineNameOneNodeAndExpire` (removed in 5e55091f) in `internal/server`.

The known bug `transaction_overtakes_redirected_write` shows the cost, on a plain connection that names itself redis-py.

**Later.** [The expiry was removed](../../refusal-barrier.md), because the order matters more. The test is now `TestRedirectsOfAPipelineNameOneNodeAndStopItsForwardingForGood`.
