# Busy queues delayed a cutover

**Found by** reading the code.

**Symptom.** With plain `RPUSH` and 900 to 6,000 clients in `BLPOP` on 20 to 2,000 queues, 24 moves on real processes took 0.1 to 0.4 s, so the first attempts showed nothing. Their pushes may have outrun the pops.
With pushes by scripts on 12 queues, a woken client waits for the scripts that have already started. A simulated move of 1 kB then had not begun its hold when the test ended after 1 s. The limit of that wait is 10 s.

**Cause.** The hold waited for a moment at which no moving slot had a woken client.

**Fix.** It waits for such a moment for 100 ms, and then only for the clients that were woken by then. A client inherits the time of the push from its predecessor, so a push that serves thousands still completes first.

**Cost.** A later push can be interrupted, as it was after 10 s.

**Test.** `TestQueuesThatAlwaysHaveAWokenClientDelayNoCutover` and `TestSuccessorOfAWokenWaiterKeepsTheTimeOfThePush`.
