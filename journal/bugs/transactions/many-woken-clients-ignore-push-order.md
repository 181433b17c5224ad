# Over 128 blocked clients that woke at once got other elements than in Valkey

**Found by** an independent check of [the order of pushed keys](blocked-clients-ignore-push-order.md).

**Symptom.** One transaction filled the lists of 300 clients on one hash tag, and 146 got another element than in Valkey. No element was lost or repeated.

**Cause.** Each woken client searched all others for its predecessor, and each change of a rank restarted all yields. That is quadratic, so the order was dropped above 128 woken clients.
A client also kept the ranks of only 128 of its keys.

**Fix.** A B-tree holds the woken clients by slot, tag and rank. A change of a rank restarts only the yields of that client and to it. A client keeps the ranks of all its keys.
The limit of a yield grows by 0.25 ms for each woken client, because 9,000 needed more than 225 ms. 3,000 clients were served in 0.2 s, and in 0.3 s before.

**Cost.** If one of 10,000 woken clients stalls, the later ones of its tag wait for 2.7 s instead of 225 ms.

**Test.** `TestEachOfManyWokenWaitersYieldsToThePreviousPushOnItsTag` and `TestWaiterOnManyKeysPassesOnTheRankOfEach`.
