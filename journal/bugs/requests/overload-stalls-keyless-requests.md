# Requests without a key waited for as long as an overload of many slots lasted

**Found** by the queue's simulation, and then shown on three nodes with `GOMAXPROCS=1`. 8,000 connections repeated a script on their own hash tags for 10 s, and 32 others sent `PING`.
`SLOWLOG` had waits of 10.2 s in the queue. `AUTH`, `HELLO`, pushes and the wakeups of blocked commands are queued in the same way.

**Cause.** Each of the three classes without a slot got one turn in a round of all slots. Their requests are never refused, and the rule that runs a delayed request omitted them.

**Fix.** Those that have waited 200 ms get every second turn. In the same run the slowest `PING` took 221 ms. That share [was too large](keyless-burst-refuses-writes.md), and is now one turn in 16.

**Test.** `TestRequestsWithoutASlotWaitHalfTheLimitAmongManySlots`, `TestKeylessOverloadSparesTheSlots`.
