# A router failed requests that their shard could serve

**Found by** testers of the router, in four situations.

| Situation | Cause | Fix | Test |
| --- | --- | --- | --- |
| Only the router is cut off from a leader | No election follows | A follower relays the stream to the leader's peer port | `TestFollowerRelaysTheStreamOfAnUnreachableLeader` |
| A shard is removed while a zone is cut off | Its replica there counted as contact, and a node there kept answering that the map was unchanged | A minority without a leader triggers a refresh, which asks the zones in turn | `TestRemovedShardIsLeftDespiteAZoneWithAnOldMap` |
| Dozens of concurrent `SET`s of 8 MB | The wait for a node's memory was no progress | It was while other large requests advanced, which [caused duplicates](large-requests-outlast-the-timeout.md) | |
| A node fails during a reply above 1 MiB | The client already had its first part | The router receives the whole reply first, within its budget | `TestLargeReplyOutlastsTheFailureOfItsNode` |

For the first, a request for a leadership transfer was rejected without a trial: two routers with different broken links would move the leader back and forth.
A tunnel to the leader's client port would fail when a firewall rule on that port is the fault.

The simulation then found two gaps in the relay. A call whose slot moved waited for its delay on both shards. And with only the direction to the leader cut,
the states that each migration made it push counted as answers to pings.
