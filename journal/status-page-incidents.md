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

## Hot ranges

With 90% of the traffic on 200 adjacent slots of a cluster of three shards, the page said "no slot is hot": each slot had 0.45% of the
load, and the reference of 1/64 of a shard is 0.52%.

| Option | Result |
| --- | --- |
| Lower the reference | Not built: 1,024 evenly used keys would be hot again, and one request in the window would color a slot. |
| Fixed windows of slots | Not built: their bounds are not those that `slotkv migrate` needs. |
| Maximum-sum segments of the rate above twice the mean | Chosen. A segment is hot if that sum reaches a tenth of the mean shard's load. |

The plain maximum-sum segment would join two distant hot ranges, so a segment ends after a loss equal to 16 idle slots. A slot's
contribution is capped at the rate at which it is hot alone. The first version let segments cross shards, and on a real cluster listed
`5461-5462` with 0.04% of the load as hot: two noisy neighbors of the range. Segments now end with their shard. Under
`bench --hot-event 200` the first row was exactly the 200 slots, `5261-5460`.

## Since when an alert holds

Times in the replicated state would survive a change of leader, but cost a log entry for each change of a warning. The leader keeps them
in memory instead, and evaluates the warnings every second. What it finds in its first 4 s is marked "or earlier", and the events have
the durable times. A warning whose text has changing figures has a separate key.

The events are in two lists, because one plan has more migrations than a list has rows. The first version also listed the operators'
actions. That showed requests and user names to the read-only role, which `slotkv events` refuses, so they are omitted.

## Without a quorum of controllers

Keeping the last good page would show a shard that fails later as healthy. The controller instead asks one running node for the direct
status, as `slotkv status` does, and the shards' leaders for their load. Its own replica supplies the nodes' addresses and the events.
After a SIGKILL of two controllers, an open page changed within 6 s. Spares, migrations, fenced slots and the times of the other alerts
are unknown in this mode.

## Selected text

Pausing the whole page during a selection would hide an outage behind a forgotten selection. Only the panels that the selection touches
pause, and they say so.
