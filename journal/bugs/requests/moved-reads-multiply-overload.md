# Starved shards still collapsed, because routers repeated their reads

**Found by** a rerun of [the script of that collapse](overload-collapses-starved-shards.md) on an otherwise idle machine. It had passed on a busy one.
60 nodes on one core served 120 to 130 operations a second at the end of the overload, and one run 770.

**Cause.** Every starved stream looks unresponsive, so a read moved to another replica after 150 ms, and again later. Each move freed a place in the first stream's window, although that node still ran the read.
And 24 routers with four requests on each of 60 streams were more than the core could answer in time.

**Fix.** A read does not move to a stream that has a limit. The smallest limit is one request, and a slow ping is repeated after twice its round trip.
The table has the rate at the end of the overload, with four copies of the script at once on 32 cores. The script demands 320.

| Variant | Operations a second in each run |
| --- | --- |
| Before | 55, 80, 156, 170 |
| A smallest limit of one | 16, 158 |
| Fewer pings | 6, 235 |
| No moves | 274, 543 |
| No moves only while the target's ping is late, a limit of one, fewer pings | 286, 364 |
| No moves, fewer pings | 260, 588 |
| Chosen: no moves, a limit of one, fewer timed pings | 602, 757; alone 4,433 |
| The same, and a silent stream's ping repeated after 1 s | 794, 1,518, 1,813, 2,642 |

The last was not kept, because every cut link looks congested, and a rebooted node would be noticed 750 ms later.

**Regressions.** An independent test of overload found two, and the simulation the first as well. The table predates their fixes.

- The ping that spanned a pause of 4 s delayed the next by 8 s, and all writes were refused for its round trip meanwhile. The interval is now at most 250 ms.
- Reads failed on a follower that hung within 10 s of a stall. They now move if its pings are timely, or once it has been silent for 1 s.

**Test.** `TestReadMovesToACongestedReplicaUnlessItsOwnIsStarved` (removed in de38e336), `TestPingThatSpansAPauseRefusesNoLaterWrite`.
