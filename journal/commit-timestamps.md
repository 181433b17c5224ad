# Commit timestamps and the cut of a backup

## Problem

A backup pinned each shard at a moment of its own, so a restore could hold a credit without the earlier debit. Restores to a time and trades need one order across shards too.

## Where the timestamp goes

| Option | Cost | Verdict |
| --- | --- | --- |
| A slot record in each transaction (the design study) | One more put for each write, also while nothing is archived | Not built |
| The entry's header, set in the committer | 8 bytes for each entry | Misses ownership entries and markers, which other code proposes |
| The entry's header, set by a sequencer that hides `Propose` | The same, one mutex and one put for each entry | Chosen |

Five alternating runs of saturated `SET`s on a loaded machine took 11.3, 10.5, 10.1, 10.3 and 10.1 µs of CPU time for each operation before the change, and 10.6, 10.5, 10.3, 10.4 and 11.0 µs after it.

The header is version, timestamp, kind. The old format is then a suffix of the same buffer, so a group below version 5 needs no copy.

## The cut

| Option | Verdict |
| --- | --- |
| Pin at an agreed future timestamp | No hold, but only as exact as the clocks for direct clients |
| Commit a marker, and hold replies until all have committed | The hold lasts as long as the slowest disk of 480 shards |
| Queue proposals, agree on a timestamp, then append the marker | Chosen: two network hops, and no hook in the request path |

A node coordinates, because the command may be a continent away. Two followers pin, because among 480 shards one failure in a long backup is likely, and it would otherwise repeat everything.
That doubles the pinned garbage. After three lost cuts a backup completes without one and says so: a cluster whose disks cannot pin for long enough must still get a backup.

## Wrong clocks

The first version read the wall clock. One leader that jumped a year ahead would have left its shard, and every shard that it exported to, unrestorable for that year, even if the
jump came before any archive. Ignoring routers that are 5 s ahead does not help that shard, and a warning comes too late. So the physical time now follows the monotonic clock, and takes a step
only from the median of up to six nodes. That still let one clock through at a tie or a start; see
[one wrong clock](bugs/backup/one-wrong-clock-moves-timestamps.md) and [inexact times](bugs/backup/restore-of-inexact-time.md).
