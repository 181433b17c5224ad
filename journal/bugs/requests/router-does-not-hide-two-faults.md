# A router let a refusal and a delay of 1.52 s through a single fault

**Found by** the simulation's profile `hidden faults`, in about 1 of 2,000 schedules.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A `GET` was refused as overloaded 48 ms after an election | The new leader starts with the requests of the whole outage, and refuses those that it has queued too long. The simulation lowers that limit to 20 ms, and a shard at its peak can reach the real one. | For 1.8 s after a failover, a router sends such a request again. |
| A write took 1.52 s while the routers were cut from a zone | It waited 700 ms for a relay on each of two shards. A router remembered the broken link only once a relay had worked, and the slot had moved before that. | It remembers the link when it opens the relay. |

**Test.** `TestOverloadIsRetriedOnlyShortlyAfterAFailover` (removed in de38e336) for the first, and that profile for the second.
