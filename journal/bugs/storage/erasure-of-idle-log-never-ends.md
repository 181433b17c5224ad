# The erasure of an idle log never ended

**Found by** the simulation, in 1 of 300 schedules of the profile `erasure`, once that searched the files for deleted values.

| Situation | Cause | Fix | Test |
| --- | --- | --- | --- |
| A replica's pass asked for a checkpoint while another was in progress, and few writes followed. Deleted values stayed in its log and tables beyond the period. `DiscardLog` had the same gap. | The store ignores such a request, but the replica recorded it and did not repeat it. | `RequestCheckpoint` reports whether it has accepted the request. | `TestErasureOfAnIdleLogRepeatsAnIgnoredCheckpointRequest` |
