# The status page during an incident

## Problem

In a drill with two nodes of a shard dead, the page said "Ready" for 17 to 19 s and then showed no load at all. Its request
for the load waited for the dead shard, and the status rests on heartbeats, which outlast a crashed leader by 6 s.

## A shard that does not answer

| Option | Result |
| --- | --- |
| Ask all 720 replicas for every page | Not built: 720 calls every 2 s to find what the load request already reveals. |
| Count a shard without a load report as down | Not built: a slow report or a completed election would show a false outage. |
| Bound the load request, then ask the replicas of the shards that missed it | Chosen. |

The bound is 0.75 s, and shards that are known to have no leader are skipped. In one run with four shards on loopback, after a
SIGKILL of a leader and a follower, the first page arrived after 0.79 s with "Not ready" and the load of the other shards. Pages took
0.79 s until the heartbeat expired, and 0.06 s afterwards. A paused process should add the probe's timeout of 1 s, which was not measured.

## What is hot

Colors were multiples of the mean of all 16,384 slots. At 100 operations/s one request in the 5 s window is then 33 times the mean, and
in a small cluster slots with 3% and 70% of the traffic both exceed the top level. The reference is now at least 1/64 of a shard's mean
load, which is about the mean slot at 240 shards, and at least 10 operations/s.

The first table merged neighbors with at least half the rate of a peak. On the synthetic event of 300 slots its eight rows covered
only 13 slots. A row is now a whole run of hot slots of one shard, and only a slot above four times the run's median is separate.

## Updates

A meta refresh loses the focus, and CSS cannot restore it. The page now has one script, allowed by its hash, which fetches the same
server-rendered document and patches the differences. Escaping therefore stays in `html/template` alone.
