# Three wrong answers between the socket and the log

Random faults had found none of these. Each has a test that fails on e6dd6b0.

## A watch outlived its leader term

A term notified its watches after its sweeper had returned, and the sweeper can wait seconds for a lock. `EXEC` in the next term of
the same node then overwrote an acknowledged write. Tracking clients and blocked commands heard nothing for as long.

| Option | Verdict |
| --- | --- |
| `EXEC` compares the term of its watches with its own | Fixes `WATCH` only. Invalidations and blocked commands would still wait. |
| Notify from `context.AfterFunc` | Prompt, but still a race with the next term. |
| **One `Leader.end` under `sync.Once`** (4551a44) | Chosen. The end of the context, the next applied entry and the next term all call it, and each waits for it. It also replaced three separate steps. |

## A scan saw the inside of a transaction

`SCAN` and `KEYS` take no lock, and the store applies an entry's effects one by one. `DEL k; HSET k` was thus visible as a missing key.

| Option | Verdict |
| --- | --- |
| Lock the slot for each page | A page can read 4 MB from the disk, and a waiting writer lock stalls every tag behind one long script. |
| Hold the slot's commits for each page | The same stall for writes. |
| Validate the page against the commits that overlapped it | Needs a fallback lock for hot tags, and `KEYS` would still be no snapshot across pages. |
| **Commit only the last write of each storage key** (d84b14f) | Chosen. Each key then changes once, so every reader without a lock sees it before or after. Entries get smaller too. |

That covers `RANDOMKEY`, `CLUSTER GETKEYSINSLOT` and the sweeper's listing. A scan can still see one key of a transaction before it and another
after it, as the pages of any `SCAN` can. A pattern with a fixed hash tag now takes that tag's lock, so a page of one player's keys is atomic.

## A forwarded transaction overtook a redirected command

Redirects were remembered only until the socket was drained. But the node cannot know whether the client has read one, wherever the network divides
a pipeline. A connection now keeps the slots that it was redirected for, and forwards none of their transactions until it has executed a command there again (811ae70).

My first idea was to forget them after 10 s. That makes order depend on a clock, and phpredis would renew the mark for ever. So only a transaction that
itself looks like one of redis-py or phpredis, neither of which sends anything behind it, leaves no mark.

The simulation later found the same kind in the scheduler's shorter turns: the rest of a pipeline ran after the reply "a later one may have been executed".
That reply now marks its slot too.
