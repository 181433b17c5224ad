# A zone's loss with 120 shards

## Question

`test/scale/zone_loss.sh` failed in three of six runs of 0.5.0, with writes of up to 2.8 s. Are the routers late, or the client's pool, or the machine?

## Setting

`zone_loss.sh BINARY FAULT 10 12000 40`, unchanged, on one otherwise idle virtual machine of 32 cores. A run has 840,000 operations and keeps 17 to 21 cores busy.
The builds have the fixes for [the first seconds](bugs/controllers/plan-starts-moves-into-zone-loss.md) and [the return](bugs/controllers/returned-zone-gets-work-at-once.md).

In the first run the host withheld 890 s of CPU time, mostly to wake halted cores, and half of the operations were slow. In all others a loop of idle priority kept each core awake.

## Runs

All are listed, in their order. None had a wrong answer or a repeated write. Runs 2 to 7 used 6afd8158, runs 8 to 15 5e9f768c, and the others e855560b.

| Run | Fault | Withheld by the host, s | Failed | Over 2 s | Longest write, s |
| --- | --- | --- | --- | --- | --- |
| 2, 5, 9 | pause | 18, 6, 4 | 0 | 0 | 1.4, 1.5, 1.1 |
| 4, 7, 10 | partition | 6, 21, 9 | 0 | 0 | 1.5, 1.4, 1.3 |
| 3, 8, 11, 12 | kill | 6, 4, 7, 25 | 0 | 7, 0, 6, 55 | 3.0, 1.7, 2.6, 3.1 |
| 6 | kill | 128 | 1 | 104,099 | 8.8 |
| 13, 14, 15 | kill, with a restart at idle priority | 31, 35, 6 | 0 | 0 | 0.9, 1.6, 0.6 |
| 16, 17, 18 | pause, partition, kill | 450, 380, 86 | 26,031, 25,773, 0 | 228,557, 714,397, 18,313 | 10.2, 10.2, 4.6 |
| 19, 20, 21 | pause, partition, kill | 59, 56, 6 | 0 | 0, 0, 1 | 1.97, 1.5, 2.2 |

Runs 8 to 10 passed in succession, one for each fault. **The unchanged `kill` passed in only one of its seven runs.**

## The trace

`bench` now lists its slow operations. In run 3 they were due in the two seconds in which the killed zone restarted, and not at its loss. The later runs' examples fall at about the same second.
The 120 nodes then take about 20 s of CPU time on the survivors' cores, and for one second the survivors get 3.4 cores instead of 11. Real machines do not share their cores like that.
A copy of the script that restarts the zone at idle priority passed three of three runs. It is not committed, because it is a weaker test.

In runs 3, 11 and 21, 11 of the 13 examined slow operations were watched purchases that had three round trips and a conflict, and then ran again. The times include go-redis's wait for its pool.
A router does not measure its own longest answer, and no such metric was added.

With 80 s or more withheld, the machine is overloaded. The client's queue then grows, and the listed failures of run 1 were its own deadline of 10 s.
