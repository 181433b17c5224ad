# A cutover just after a push reorders the blocked clients of one router

**Found by** an independent test with a recorded history: 4 of 254 rounds with three clients, a plain `RPUSH` and continuous migrations. Release 0.5.0 has it too. It is [fixed on the source](bugs/transactions/cutover-reorders-woken-clients.md) for a cutover, and open for a failover.

**Symptom.** Clients that are blocked on one key through one router get each other's elements, and the pusher's next `LLEN` counts elements that they should have taken. No element is lost or repeated.

**Cause.** The hold begins after the push has committed and before all woken pops have run, so the rest are redirected. The router sends them to the new owner concurrently. A wait that finds an element
runs without joining a queue, so its rank has no effect. The router [delays only writes](bugs/requests/push-passes-waits-at-cutover.md) behind the waits.

**Attempt.** The router sent a slot's waits to the new owner in the order in which their clients had blocked, and delayed the reads that need the leader as it does writes.
Each variant ran four rounds with 2,000 clients and a push of 2,000 elements, on a machine with a load average of 105 on 32 cores. A round can miss the hold, so each range may include rounds without the trigger.

| A wait is sent | Clients with another's element | `LLEN`, expected 0 | From the push to the last reply |
| --- | --- | --- | --- |
| At once (unchanged) | 45 to 780 | 35 to 786 | 0.07 to 0.28 s |
| Once all earlier ones have been sent, or after 250 ms | 0 to 1,087 | 0 to 1,557 | 0.12 to 0.33 s |
| Once all earlier ones are queued or answered, or after 250 ms | 0 to 1,193 | 0 to 1,591 | 0.13 to 0.53 s |
| The same, without a time limit | 0 | 0 to 929 | 0.19 to 4.2 s |

With 20 clients, no variant showed the bug in 15 rounds, nor did the unchanged router, so the effect on few clients is not known.

All three were undone. The order of sending is not the order of execution, because the node runs the requests of a stream concurrently. One wait at a time costs a commit for each client, so it delays elements
for seconds or exceeds its limit. Even then `LLEN` was wrong, probably because the source serves reads during the hold, which no order in the router can change.

**Not tried.** The source could let the woken pops pass the hold, and choose its final index after them. That would also correct the read. It would lengthen the hold of all moving slots by the time of those pops,
so thousands of woken clients could make each hold exceed its limit. It would not help at a failover.

**Test.** The expected failure `failover_after_push_reorders_blocked_clients` in `test/knownbugs`.
