# The Raft core: a step function under seeded simulation

## Problem

`replica.Replica` had 127 methods and 42 lock sites. It decided elections, the proof of a current disk, membership changes
and proposal outcomes, and its tests needed sockets and timers: 25 random faults for each of 2 seeds, or 24 in the extended
build, and "no leader is elected" was checked by sleeping for a second. It was the one safety-critical part whose failures
could not be replayed.

## Structure

| Option | Why not, or why |
| --- | --- |
| An event loop with input and output values | Adds a goroutine switch to each commit, which `raft-driver.md` had removed. |
| Run the existing driver under a fake clock | The goroutine order stays random, so a failure cannot be replayed. |
| **Methods on a `Node`, effects through a `Host`** | The mutex and the inline socket writes stay. The simulation is a second `Host`. |

Changes of identity (bootstrap, resume, join, snapshot, fence, forced recovery) need several writes in a row. Each is a
`Transition` whose writes run outside of a step against an interface, so the simulation runs the real sequence and can fail any
write of it. What the simulation has to imitate is the order of the calls: about 500 lines of `simulation_process_test.go`
mirror the goroutines of `replica`. The tests with real sockets and files remain for that reason.

Before and after the move (74eecda), three alternating runs of 5,000 operations on a busy machine, log on tmpfs:

| Benchmark | CPU µs of three replicas, before | After | Allocations, before and after |
| --- | --- | --- | --- |
| Commit of 256 bytes | 421, 460, 363 | 461, 460, 364 | 173 |
| Commit of 16 KiB | 571, 624, 520 | 630, 605, 545 | 157 |
| Confirmation | 295, 295, 175 | 310, 237, 230 | 62 |

The differences are within the noise of that machine.

## What the simulation found

A schedule has 14 faults, about 10 s of virtual time, and costs 7 ms. The first 500 passed, which proved little: the faults
below appeared in about 1 of 1,000 to 1 of 100,000 schedules. All were in 94888bb. Each now has a mutation that must fail.

1. **A recovered membership was never saved.** A restart took a committed change from the log into memory. The apply then
   skipped that entry, the log discarded it, and the next restart fell back to the earlier members, for good. One replica
   then counted a removed voter, and another stayed a learner. Two different quorums can lose writes, although no schedule
   got that far. The membership is now saved when Raft starts. A replica that already has the fault is not repaired; erasing
   its directory does that.
2. **A learner set a vote floor that nobody could reach.** The leader sends an entry before its own sync, so after a power
   loss a learner could hold the latest log, with its own uncommitted promotion. The voters had to assume that it had voted on
   commits, and it could not campaign. No disk was lost, and the group never elected again. Options: let it campaign (the
   library applies a change only after its commit, and cannot undo it); stop all proposals during a promotion (a pause for
   clients); or **send a learner nothing while a change is uncommitted**. With the last, a learner that has stored its
   promotion also knows of the commit, and the position of one that has not is ignored.
3. **A member committed its own removal.** One replica had lost its disk, and a second rebooted and asked to rejoin, because it
   got no answer from the first. The leader appended the removal without a quorum. The second then resumed under its old ID, and
   its acknowledgement committed the entry. That left two voters, one of them lost. My first fix, a quorum of members that had
   answered within a second, still failed in 1 of 6,000 schedules, because a power loss closes no connection. The members must now
   have answered since the request.
4. **A report hid a voter** (found by reading the code for fault 2, not by a schedule). The pending voters of a peer with an
   older membership were ignored, so a peer whose apply lagged two changes concealed a promoted voter. A report now includes the
   changes that its log knows to be committed.
5. **A leader refused the snapshot that it needed for a quorum.** It restarted with a saved membership but an older commit index,
   and offered no snapshot older than its membership. That condition protected nothing, and is gone.
6. **One member led the same term twice** (seed 213,562). With asynchronous writes the library sends vote requests before the
   candidate's own term is durable, and lets it win on the votes of the two others. It crashed before the sync, campaigned in the
   same term, and got the same votes. If it has also lost entries of the previous term, its second leadership gives a position of
   the first to another entry, and the logs diverge unnoticed. Holding back the requests would put two syncs in series; the
   candidate now holds back the answers until its own sync. The check "a leader's term is durable" makes this fail within a few
   schedules, where "one leader for each term" needed some 200,000.

7. **A removal that only the removed member knew of** (seed 242,332, the only failure in 110,000 schedules). A leader commits a
   removal and loses its disk, and the removed member reboots. The others still count it toward their quorum, because the library
   lets a change take effect at its apply. I first took that for a limit of the library. Options:
   - Let a change take effect at its append, as in the Raft thesis. The library cannot undo a change, so each overwritten entry would need a restart of Raft.
   - Let the removed member resume and vote. It cannot campaign, so it blocks every election if its log is the longest.
   - **Take the commit from the probe.** A report already holds the newest membership that its sender knows to be committed. A replica
     without a leader now saves it and restarts Raft. It need not hold the entry, because every quorum of that membership has a voter that does.

   That left a case that the simulation does not model: a node deletes a removed replica as soon as the leader confirms the removal, and
   the evidence with it. The leader now confirms only when a quorum has applied the removal.

A further 17 of the first 12,000 schedules stopped for good, and mostly showed a limit: between the removal of a rejoining
member and its promotion, a second lost disk leaves no quorum. Joint consensus would not help, because the replica has given up
its old ID by then. But replicas with intact disks entered that state needlessly, whenever one voter answered a probe 100 ms after
the leader. They now wait 3 s for it. In 6,000 schedules with about 14,500 resumptions, such rejoins fell from 325 to 42. The
simulation counts a rejoining replica as one of the minority that may be damaged.

My first mutation run was the other lesson. "A rebooted disk is trusted" survived 450 schedules, because uniform faults rarely
damage exactly the second copy of a commit. With one compound fault for that, it fails at the 18th. Eleven guards that
random schedules reach too rarely have scenarios instead.

The simulation forces no recovery and has no registries, so fencing is tested only with sockets.

## Dependences on the library

| Dependence | Gain | Decision |
| --- | --- | --- |
| Propose a prefix, then overwrite the entry in `Ready` | The library copies 1 MiB under the mutex instead of up to 80: 1.4 ms instead of 65 to 90. Later writes wait for that entry anyway, and a follower waits 600 ms. | Removed. |
| "Disk full" and the applied index in a heartbeat response | The wire format needs them there. | Kept on the wire, and cleared before the library sees the message. |
| Unreadable memory as the data of stored entries | Not timed. Without it, a lagging follower makes the leader read up to 16 MiB from the disk under the mutex, and a stalled disk stops all heartbeats. | Kept. |
| Filters for commit announcements, repeated probes and answers to an earlier term | Half the packets, and no needless snapshot (`raft-driver.md`). | Kept. |
| A snapshot without `ConfState`; only leaders tick; naming the leader aborts a transfer; one heartbeat confirms all earlier reads; extra ticks force a step-down | The library has no call for these. | Kept. |

`library_test.go` checks each kept one against the library alone.

## Leaving an isolated leader

The library's quorum check acts after one to two periods, 0.7 to 1.4 s. Open writes then waited 1.5 s for an outcome that could
not arrive, and each later request was held for 450 ms and redirected to the same node. Now the core counts silent ticks itself.

- At 600 ms, when the followers start their election, it ends the leader term. That is reversible: if they were only slow, it
  continues without an election.
- At 900 ms it steps down, gives up the open outcomes and points to a voter. I first meant to point at 600 ms. But a leader that
  can send and not receive keeps its followers, which would redirect straight back.
- It points only to voters that followed its own term. Otherwise two isolated former leaders could name each other, and valkey-go
  follows redirects without a limit. Along such a chain the terms now increase.
- Voters that closed their connections have exited, so it keeps holding, and an open write can still commit when they restart.

The cost: a write that is open during a partition of 0.9 to 2.2 s gets `UNKNOWNOUTCOME`, where it could have learned its outcome.

Milliseconds from the partition to the first write. One shard on loopback, on a busy machine. The first two rows ran under 64
connections of pipelined SET, alternately, and give the slower of two faults in each run (`BenchmarkFailover`).

| Client | 94888bb | Now |
| --- | --- | --- |
| go-redis, under load | over 6,000; 2,376; 2,370 | 1,016; 945; 956 |
| valkey-go, under load | 4,601; 4,179; 4,171 | 1,018; 944; 957 |
| ioredis, idle | over 12,000; 4,166; over 12,000 | 976; 940; 927 |
| node-redis, idle | over 12,000 three times | 986; 938; 931 |

A kill and a pause did not change: 86 to 156 ms before and 76 to 146 ms now for a client that retries every 50 ms, and 660 to
740 ms after a pause. Nothing here was measured on separate machines or with full-size players.

## Elections without a fault

- Log records of a step go through a queue. They were written under the mutex, so a blocked log file stopped the heartbeats.
- A socket with unread bytes counts as an answer. Its reader waits in the same run queue as the goroutines of the clients.
  The library's own check, which sees only what has been read, now acts after 3 to 6 s.
- A leader whose timers fire late hands over. The first version took an idle follower, which runs no timer, for a punctual one,
  so every idle shard of an overloaded machine would have moved. The load may also starve whichever replica leads, so each hands
  over at most once in 10 minutes.

A real leader that was stopped for 350 of every 380 ms, 20 times, delayed 20 writes by more than 100 ms at 94888bb. It now delays
3 and hands over (two runs each).

Go has no priorities, so a goroutine that is preempted while it holds the mutex or a socket still delays a heartbeat by one pass of
the run queue.
