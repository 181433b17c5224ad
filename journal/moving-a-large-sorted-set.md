# Moving a sorted set of 2 GB under writes

An independent test saw one `ZADD` take 2.0 s while the slot of a large sorted set moved. These runs looked for a cause and found no bug.

Two shards of three processes shared a tmpfs of 35 GB, with `--memory 1GiB` and `GOMAXPROCS=3`. The machine had 32 cores and a load average of 45 to 145. No run used a real disk.
The sets were loaded in scattered order. Eight connections then sent 500 to 1,000 single-member `ZADD`, `ZREM` and checked `ZSCORE` commands a second. A kill came 8 s into its move.

| Set | Move | Result | Slowest command, with its retries |
| --- | --- | --- | --- |
| 30 million members of 59 bytes, runs unmerged | no fault | moved in 27 s | 78 ms |
| | source's leader killed | rolled back when the tmpfs filled | 191 ms |
| | destination's leader killed | the same | 118 ms |
| The same set, 3 minutes after its load | no fault | moved in 10 s | 56 ms |
| A second such set, 3 minutes after its load | source's leader killed | moved in 17 s | 324 ms |
| | destination's leader killed | moved in 11 s | 36 ms |
| 1 million members of 2,000 bytes | source's leader killed | moved in 9 s | 244 ms |
| | destination's leader killed | moved in 10 s | 36 ms |

Afterwards `ZRANGE` and `ZSCAN` returned exactly the acknowledged members and scores of each set, every 4,999th rank was right, and `slotkv verify` passed.

Only bulk loads reached 2 s. Three connections that each sent `ZADD`s of 2 MB during moves got replies after 0.6 s at the median and 2.8 s at most, against about 1.3 s at most between moves.
The slow log splits the slowest into 1.8 s for the lock that the other two held, 0.6 s of execution and 0.4 s for the quorum. It was not held for a cutover.
