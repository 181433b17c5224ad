# Health, events and credentials for the operator

## Problem

Drills on a live cluster showed tools that said "fine" when it was not. A rolling restart that waited for a clean
`slotkv status` took a shard's quorum, the automatic mode left a hot event alone and gave a false reason, and nothing
recorded who had done what.

Time from the signal to a node of shard 1 until `slotkv status` warns of it. Two shards on loopback, a busy machine, three
runs each, the old version first:

| Signal | 94888bb | Now |
| --- | --- | --- |
| SIGTERM | 6,065, 4,717, 5,429 ms | 351, 46, 38 ms |
| SIGKILL | 5,011, 5,740, 6,422 ms | 679, 279, 1,019 ms |

SIGTERM gains from a final heartbeat; its first figure includes the 300 ms for which a leader redirects. SIGKILL gains
from the leader's heartbeat, which now lists the members without a connection.

## The gate

| Option | Verdict |
| --- | --- |
| Shorter heartbeats and timeouts | They only narrow the window, and cost an idle controller CPU in proportion. |
| A fresh report of each leader | It takes a second to notice a paused follower, and knows nothing of a follower's disk, its SIGTERM, or the link between the two that remain. |
| The CLI asks the nodes | It works without controllers, but cannot reach them: they have no client port. |
| **The controllers' leader asks every member twice** | The first round finds the leader, its voters and its commit index. In the second, each remaining member calls the others and waits up to 1 s to apply that index. |

Waiting for an index replaces a threshold for lag, which would have to depend on the load. One function judges shards and
controllers. It requires two voters even if the group has fewer, because a replica that rejoins is first removed.

The gate is no lock. Two operators can both pass and then stop two machines. A lease in the controllers' log would close
that, but needs an expiry and a release, and does not cover a crash in the same seconds.

In a drill at 3,000 ops/s, each of three machines lost the disks of its two nodes and its controller, with nothing but the
gate between them. No answer was wrong, all 2,066 records were read back, and the longest write took 46 ms. Four writes
failed with EOF. All went to nodes that had restarted and led again, so stale connections are the likely cause; it was not traced.

A mistake that the drill showed: against nodes of 0.1.0, which lack the method, the gate said "has no leader". It now names
the members that did not answer.

## Events

| Option | Verdict |
| --- | --- |
| A ring in the leader's memory | It is lost in the very incidents that it should explain. |
| Derived from the stored migrations and plans | It has no elections, starts or actions. |
| **Recorded when a command applies, in the replicated state** | 5,000 events add under 1 MB to a checkpoint, by estimate. |

The new facts travel as optional fields of the existing `observe` and `register` commands, which 0.1.0 ignores. A new command
would stop an old controller. No result depends on the history, so replicas of two releases may differ in it.

The determinism test caught the first version: shards were formed in map order, which had not mattered until each wrote an event.

Operator actions are recorded by the node that receives them, because only it knows the user, and because `force-recovery`
and `import-limit` never reach a controller. The list of methods is explicit, so that pages of a backup cannot flood the history.

## Fenced slots

A fence is a record in its slot. Reading all at each heartbeat would cost up to 16,384 lookups a second, and asking at each
`status` would let one slow shard delay it. A leader reads each slot once in its term, and again after it has run a step of a restore.

## The automatic mode

The guess in the report was right: every migration counted toward the limit of two moves in 10 minutes. With two manual moves
first, the cluster test stayed at 3.00 times the mean for its whole 90 s. Now only event plans count. The note was one fixed
sentence; it now comes from the slots that stay on the worst shard.

A plan added up estimates of single slots, each of which counts a whole block. With 2,000 slots of one small key, it showed
141 times the size of its own migration. Each move is now measured as one set, by the function that its migration uses.
The planner still weighs slots by their single estimates.

## Credentials

- A reload closes the connections whose password or user is gone. Valkey keeps them after a password change, but a
  restart used to close them, and revoking a leaked password must. Each credential has a context, which avoids a race between a
  scan of the connections and a concurrent `AUTH`.
- `crypto/tls` has no callback for a client's roots. `InsecureSkipVerify` with a check of our own was rejected as too easy to get
  wrong, so the dialer asks `GetConfigForClient` for the current configuration, as the listener does.
- A missing `--tls-ca` is answered by the server, in plaintext, so that every client sees the reason. go-redis drops the error
  of its `HELLO` and still reports EOF.
