# Drains, balancing and new controllers

The controllers store goals and plan the next moves every second, and processes learn a new group of controllers only from its leader.

## Problem

Retiring a zone of 240 shards took about 560 commands, of which 480 named single nodes, and left two controllers for good. New machines stayed spares.
Manual replacements counted toward the 16 repairs, and no limit protected a machine.

## Decisions

None of the rejected options was built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| State of a drain | One mark; each round plans from the current cluster | A stored list of moves, as for slots: hours later its spares are dead or taken. |
| Measure of balance | Sum of replicas² / nodes | Equal counts: small machines fill first. A threshold on the ratio: no proof that moves end. |
| New spares | Balancing waits one repair delay; `machine balance` does not | At once: it competes with `shard add`. |
| `replica replace` beside balancing | The machine is marked as vacated | No mark: balancing returns the replicas that the operator has moved. |
| Limits | Repairs count only repairs | One limit with priorities: running manual moves would still hold it. |
| A dead zone | Draining it lifts the pause of repairs | Overriding the pause for all zones. |
| Record of the controllers' group | Raft's membership alone | A copy in the state: the two disagree after a forced recovery. |
| Order of two lists | None; peers give hints, and a leader decides | A version: `recover-controllers` starts a new log, whose versions are lower. |
| An edited `--controllers` | It wins on a node. The group follows when all running members agree. | Without the set of retired addresses, unedited flags would undo `controller replace`. |

## Results

- The model of 1,002 shards needed 255 moves for 10% more machines and 1,503 for twice as many. Both are the minimum.
- At 1,000 shards on a loaded machine, a round that finds no move took 12 ms, and the forecast of a zone's drain 131 ms. A command that follows a drain asks for one each second.
- A zone of 12 shards and its controller was retired with two commands, `machine drain` and `machine forget`, besides starting and stopping the machines.
  Through a router, the longest of 39,000 checked writes took 51, 43 and 59 ms, against 21, 18 and 20 ms before. No write failed.

## What went wrong

- A mutant that used draining spares made the forecast loop forever, so it now has a bound.
- The simulation's last drain failed twice because of the test. It had too few spares when another feature added a shard, and its 60 s equaled the time for which a spare in a crash loop is unusable.
- That trace showed a balancing move in a shard whose follower had died but was not marked down yet. The leader's report of inactive members now postpones such moves.

## The leader's jobs

The controllers' `leader` had over 120 methods. Its jobs are now types that share a `term` and name the other jobs that they use. Embedding them in `leader` would have
changed no caller, but would have left every method reachable from every other.
