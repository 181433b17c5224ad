# A routed message preceded its write, or was lost at a cutover

**Found by** a tester of the router, on real processes.

| Situation | Cause | Fix | Test |
| --- | --- | --- | --- |
| After pipelined writes and `PUBLISH`, the subscriber read the old value in over 400 of 500 trials | `PUBLISH` runs on slot 0, and slots are independent | It waits in the connection's queue for all earlier commands | `TestPublicationWaitsForEarlierCommandsOfItsConnection` |
| About 950 of 3,000 subscribers silently missed messages of a burst of 20 KB after a cutover | The stream's limit counted a replayed payload once for each subscriber, and the replay ignored refusals | The shared payload is not counted, and a refused replay disconnects the subscriber | none |

Making `PUBLISH` an exclusive command was rejected without a trial: a pipeline of writes and messages would need a commit for each pair.
