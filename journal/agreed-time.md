# The agreed time, and a leader's check of its clock

## Problem

A test on real processes found two ways in which a minority of wrong clocks lost data in 0.6.0.

| Trigger | Result | Cause |
| --- | --- | --- |
| One of three zones is a day ahead, and is cut off for 30 s. | 92 of 300 keys with a TTL of an hour were missing 22 s later. | A node took the majority of the *answers*, and two sufficed. |
| One of three machines is paused with its clocks for 20 s, or slewed. | A lock was granted twice 0.6 s into its TTL of 15 s, `ONCE` charged twice, and a restore kept a write from 2 s after its time. | The monotonic clock was trusted for 30 s, also by a new leader. |

The leader stores an expiry, so a later correction does not repair it. The wrong clock has to be found before a command uses it.

## Who may move the time

| Option | Verdict |
| --- | --- |
| The median of the answers, if a majority of the listed machines has answered | It still needs the thresholds for a tie, and one wrong clock of two answers is a middle value. |
| Move only as far as a majority of the listed machines requires | Chosen. It replaces the median, two thresholds for ties, the rule for a machine whose nodes disagree, and the test for a step during a probe. In 2,000 random cases with a wrong minority or zone, lost answers and delays, it never moved a right clock. |

With an even number of machines, the rule leaves an interval open. Replicas without NTP could drift apart inside it until they disagree, so each first follows most replicas of its shard.
A cold start accepts a majority of the shard's own replicas, as before. Otherwise a shard whose neighbor starts later would record inexact times with right clocks.

Three tests of the archive had moved one shard's time with three of six listed clocks. That is no majority now, so their set-up steps four. Their assertions are unchanged.

## How a leader finds a wrong clock

| Option | Verdict |
| --- | --- |
| Probe every second instead of every 30 s | Thirty times the calls, and still a second of wrong TTLs. Not built. |
| The time in the replicas' pings alone | An idle group sends none, and they do not precede a term. |
| A follower rejects an append with an old time | It cannot tell a stopped clock from a slow link, so congestion would become an outage. Raft would also resend the entry. |
| A quorum round before each command with a relative TTL | It is the only exact option, and adds a round trip to each such command. Not built. |
| Times in the unused fields of appends, heartbeats and their responses | Chosen. It adds no byte, message or cluster version. A delay widens the measured interval and never moves it, so right clocks never disagree. |

A response comes too late for a jump *ahead*: the sweeper would delete keys first. So a leader's clock has a lease of 1 s, which ticks and responses renew. The end of a lease is not evidence, and costs one round.

A first design lowered the commit timestamps to the earliest replica's during a check. A follower that resumed from a pause would then have made a right leader record inexact times. They now stand still instead.
A follower's own correction by over 5 s also counted as a step of the shard's time; it no longer does if the log was ahead of that follower.

The limit of 250 ms trades exactness against refusals. At 100 ms, the limit of the warning, two machines with poor NTP would refuse TTLs whenever the third is down. Corrections start at 20 ms either way.

## What each part gains

Each mutant removes one part. The simulation runs without failure with all of them.

| Removed | First failure |
| --- | --- |
| The times in Raft's messages, and the lease | The first schedule: a lock expires 0.75 s into a TTL of 4 s. |
| The hold during a check | The first schedule: 0.3 s into that TTL |
| The refusal in a dispute | The first schedule: 1.8 s into that TTL |
| The majority of the listed machines | The seventh schedule: an isolated node is a day off. |

## Cost

A command converts its time twice. One conversion took 53 to 56 ns before, and takes 26 to 32 ns with the verdict, because it no longer passes through the wall clock.
The three readings and the comparison of one response take 0.2 to 0.3 µs, beside a commit's hundreds. Both are from three alternating runs of a microbenchmark on a loaded machine.

## Commands that precede the first response

A leader that is paused with its clock, and is not replaced meanwhile, runs the commands that have queued before any response can show the pause.
On real processes, 30 of 147 locks that were requested 50 ms before the resumption had a TTL that was short by the pause (0.45 to 5 s), all on direct connections.

| Option | Verdict |
| --- | --- |
| Answer `UNKNOWNOUTCOME` if the write's own round contradicts the clock | The write is committed. A router or a retry of `ONCE` would read its stored result, and a short `EXPIRE` would still delete data. Not built. |
| A router sends its time with each request. | It leaves direct connections open. Not built. |
| A quorum round before each relative TTL while a follower is down | It adds a round trip during the loss of a zone, with right clocks too. Not built. |
| List the keys until their batch is applied with a trusted clock, and postpone their expiries at a correction | Chosen: 0 of 241 locks were short. Each such write takes a mutex and copies its keys. That cost is not measured. |

The list is volatile and has no hash fields, which [the design](../docs/design/clocks.md#limits) states. No schedule of 1,750 in the simulation failed without the correction, so `test/archive` covers it.
The correction also repairs the TTLs of the mutant that refuses nothing in a dispute, which then failed first in schedule 150. That mutant now removes both.

## Other leads of the same test

| Lead | Result |
| --- | --- |
| Busy queues add 10 s to each cutover. | [True if the pushes are scripts](bugs/migration/busy-queues-delay-cutover.md), and fixed. |
| One wrong clock reorders blocked clients. | A node's did: with a clock behind, its new waiters passed those that a router had repeated after a failover. It now uses the agreed time. A router's wrong clock still changes its clients' order against other routers' after a failover or cutover. |
| A zone that is behind marks all times as inexact. | It needed the adoption of that zone's time, which is gone. |
| A push once passed a blocked client of the same router near a cutover. | Not tried again. By reading, a router delays writes behind its waits for 250 ms at most, which a starved machine can exceed. |

## An independent test

Two shards in three zones ran as real processes behind a router, with a preloaded library that steps, slews, stops and advances a zone's clocks.
Four clients recorded each `SET NX PX`, stored expiry, `ONCE`, `TIME` and reply, about 700,000 in all, and checked them against the real time with a tolerance of 0.3 s.

| Run | Result |
| --- | --- |
| About 95 random faults of one zone's clocks, also at its start, with a zone or the controllers down, a partition, a migration, a failover or a restart | [A restart during a dispute adopted the wrong clock](bugs/commands/restart-in-dispute-adopts-wrong-clock.md). After the fix, a slew with a restart shortened TTLs by up to 0.36 s, and a follower's `TIME` was wrong during a dispute. |
| 24 restores to a time within those faults | 16 were right, and 8 were refused as inexact. All of those had a zone down. |
| Four upgrades from 0.6.0 and returns to it under `slotkv upgrade hold`, with a fault at each step | A leader whose two followers ran 0.6.0 followed its slew by up to 1.2 s, as 0.6.0 does. |
| Right clocks with pauses, a lost zone, and round trips of up to 2.5 s | No dispute and no correction. The same schedule failed 88 commands on 0.6.0 and 96 here. |
| Right clocks, a follower down, and a leader that runs for 50 ms after each pause of 1.1 s | Commands timed out in 8 of 14 episodes, and in 4 of 14 on 0.6.0. Each pause ends the lease, whose check needs one more round. This is open. A longer lease would admit a longer jump ahead. |

The changed tests are as strict as before:

| Test | Finding |
| --- | --- |
| `startSkewedCluster` | A restarted follower could have adopted the other shard's time and ended the skew unnoticed. It does not in 10 seeds, and its three tests now assert the skew after their faults. |
| `startClusterWithShardAhead`, `TestResumedRestoreReportsNoUndoTimeThatItsFirstAttemptLacked` | A follower of the second shard is stepped instead of killed. The kill only formed the majority, and the refusals that they assert need the step. |
| `TestClockVotesCountEachMachineOnce` | Its successor lacked the case of three different clocks, which is restored. |
| `unconfirmed_leader_expires_keys_early.py` | Only its docstring changed, and it must now pass. |
| `test/consistency`, the simulation's `ONCE` with clock jumps, the wallets of `slotkv chaos` | The same faults, the same offset on every time that decides expiry, and an added TTL. |
| The simulation's `wrong clocks` | It exempted locks that followed a stop of the clock. It passes 200 schedules without that exemption. |

Seed 93 of the default simulation fails with these changes, on a gap in the archive, and passes without them. Its trace has no clock fault, dispute or correction.
During an outage of the archive, a replacement releases a replica while a down one may hold the missing log, and the repair then replaces that one too. This is open.
