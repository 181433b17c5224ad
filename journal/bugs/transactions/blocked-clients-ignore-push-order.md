# Blocked clients got other elements than in Valkey if one request filled several keys

**Found by** a differential test against Valkey.

**Symptom.** 20 of 1,200 random cases with blocked `BLPOP` and `BLMOVE` differed. No element was lost or repeated.

**Cause.** The woken clients of different keys raced. Valkey handles the keys in the order of the pushes, and appends the destination of each `BLMOVE`.

**Fix.** Each change of a key gets a rank, which passes along its queue until the key is empty. Woken pops on one hash tag yield to lower ranks. No case differed afterwards.
Blocked `XREAD`s whose keys were deleted or changed their type agreed both before and after.

**Limits.** A client yielded for at most 225 ms, until [a later fix](starved-leader-ignores-push-order.md). Over 128 woken clients [needed another fix](many-woken-clients-ignore-push-order.md).
As in Valkey, a client that an earlier key wakes can take the element of a later key for which another client has waited longer.

**Test.** `TestBlockedClientsAreServedInTheOrderOfThePushedKeys` and `TestChangeOfARankRestartsTheYieldsOfWaiters`.
