# Fencing after a forced recovery, and the identity of a process

## Old replicas after `force-recovery`

A replica probed its peers only while it had no leader. Two old replicas that returned together elected one within
200 ms, stopped probing, and served the old data beside the survivor for good.

| Option | Verdict |
| --- | --- |
| Require a controller's permission to serve | Closes every case, but shards must restart without controllers. |
| The survivor pushes a fence to the old addresses | Misses replicas that reach only a controller, and cannot make a restart wait. |
| Keep the generation in the controllers' replicated state | Needs their quorum, which a disaster that cost a shard its majority may have taken too. |
| Each controller keeps the highest generation in a file; replicas ask | Chosen. The value only grows, so one copy is proof and no consensus is needed. |

An old generation always lacks a member, because the survivor takes a new member ID. So only an incomplete group asks,
and a healthy idle one sends nothing new.

Asking once at the restart was the first design, and is not enough: processes often start before their network, and
the election (retried every 240 ms) then beats the periodic check. A leader that is elected after a restart or after
2 s without a leader therefore asks again before its first tenure. An ordinary failover does not, because a silent
old leader would add the 1 s timeout to it. The cost is up to 1 s per check when a peer or a controller drops packets.

Routing prefers the leader with the higher term, and old replicas can pass the survivor's term through their own
elections. The terms of generation N now start at N million.

## Containers with the same `--dir`

The witness was named after the log's path alone, so containers that shared `/dev/shm` overwrote each other's, and
intact replicas took themselves for stale. The name now includes the cluster name and the peer address.

The name must be the same for every copy of one member's directory. The inode, the mount source and a random ID in the
log were rejected for that reason: after a switch to a copy and back, the first directory's witness would still vouch
for it. A witness of the earlier naming is accepted if it matches, and is then deleted, so that it cannot vouch for an
old copy after a downgrade.

## Exchanged IP addresses

While a DNS record was stale, a node dialed the controllers' leader and reached a follower, which answered "not the
leader" and named the same address. The pooled connection was never idle, so the name was never resolved again.

A maximum connection age would bound the delay, but still run requests on the wrong process. Instead each request names
its recipient, and another process refuses it and closes the connection. Refusing every other name would break nodes
whose `--controllers` spells an address differently, so a controller serves names that are not another controller's,
and closes such a connection after any error.

## Forced recovery in the simulation

`TestSimulationWithForcedRecoveries` keeps one history for each generation. The new one must apply exactly the survivor's log, a
replica that starts after a registry knows of it must never vote or acknowledge in an old one, and all must converge. Half of the schedules
have no registry, and in some the old majority keeps committing behind a partition. Six removed guards fail it.

4 of the first 10,000 schedules failed: a former spare survived, and all three first peers came back empty and formed a new group.
That was the model's fault. A shard's nodes take their peers from the map and may bootstrap only until it lists a leader, and the controllers have no spares.

The next run found a real fault, in seed 7612. A copy of the survivor's disk, taken while it was the only voter, was restored
after the others had rejoined. It had "the positions of all other voters" at once, because it knew none, and led a second group
while its peers were silent. An only voter now waits for all listed replicas after a reboot, or for `trust-disks`.
