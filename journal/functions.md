# Function libraries are a section of the catalog, and keep no state between calls

## Options

These were decided by counterexample.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Storage | Per shard, like scripts: two shards can hold different code under one name, and a migration cannot merge them. Digests in the catalog and code in the script store: a new shard would have the name before the code. | Compressed code in the catalog, whose limit rose from 64 to 256 KiB. Only a cluster with large libraries pays for them in its cutovers. |
| State of a library | A long-lived interpreter for each library: variables would differ between interpreters and replicas, and survive a rollback. | The top level runs for each call, unless all that the function captures is immutable. An interpreter then keeps the closure. |
| Repeated changes | Valkey's errors for a second `LOAD` or `DELETE`: cluster clients send each to all shards, so they would always fail. | Equal code, and the last 16 deleted names, succeed. |
| Base of an edit | The controllers' current section: a paused leader could resume and overwrite a later change. | The section that the leader has applied. |

## Measurements

CPU time of the leader for a call that runs one `GET`, in three rounds of 200,000 pipelined calls on a shared machine:

| Call | Top level at each call | Immutable closures kept |
| --- | --- | --- |
| `EVALSHA` | 14.1, 14.9, 17.1 µs | 17.8, 12.3, 12.5 µs |
| `FCALL`, library of 1 function | 12.9, 19.0, 17.3 µs | 14.1, 11.3, 13.5 µs |
| `FCALL`, library of 100 functions | 55.5, 69.3, 66.4 µs | 13.6, 11.8, 14.9 µs |

A function that captures a table still pays the first column. `FUNCTION LOAD` on two shards took 10 to 13 ms.
With libraries at the limit, the pause of an empty slot's cutover rose from 0.5–0.9 ms to 2.4–5.0 ms (six migrations each).
