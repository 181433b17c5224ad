# Getting stock clients off a failed leader

## Problem

A shard elects within 0.2 s of a kill and 0.7 s of silence, but a client finds the successor only when it reloads its slot map. A dead or paused
leader sends no redirect. With default options node-redis took 6 s after a kill, and all four libraries stayed on a paused leader for 11 s or until it resumed.

## What a server can do

I read when each library reloads its map.

| Option | Why not, or why |
| --- | --- |
| A healthy shard answers one command with `MOVED` to itself | All four reload. But valkey-go and ioredis then replace the connection, and ioredis resends its open writes. A go-redis client without cluster support gets an error. A fault would spread to healthy shards. |
| The same, by way of a follower | A multiplexing client's later command can overtake the redirected one. |
| A watchdog kills a frozen process, which closes its sockets | It does nothing for a frozen machine, and an overloaded node would lose its cache. Not built. |
| **Push `SMIGRATED` to clients that ask for maintenance notifications** | node-redis asks by default, and moves the slots on a push from any node. go-redis acts only on a push from the old leader itself, and the other two have no such feature. |

Only the two following shards announce a change, because all of them would send 4.8 million messages in a cluster of 240 shards and 20,000 clients. They wait 50 ms, so
that after a planned transfer a busy client has followed its redirect and ignores the notice. node-redis and redis-py 7.4 had no error in 30 transfers under load.

## Separate machines

Two shards on six machines of 4 cores held 2.9 GB of full-size players on one shard, under `slotkv bench --workload full-size` at 6,250 ops/s. On the load
machine each library also started a SET to both shards every 10 ms, without waiting for earlier ones. The figures are the gaps between acknowledged writes in ms,
so they include a commit of 10 to 20 ms. A pause lasted 13 s. The partition cut the leader off from all servers but not from the clients.

| Client | Kill | Partition | Pause | Pause, with the documented settings |
| --- | --- | --- | --- | --- |
| go-redis | 545, 576, 620 | 706, 741, 911, 1,040 | until it ended | 957, 1,402, 3,610 |
| valkey-go | 288, 335, 362 | 923, 1,021, 1,039, 1,114 | 11,686, 11,898, 12,314 | 714, 718, 1,919 |
| ioredis | 251, 276, 333 | 964, 1,020, 1,054, 1,146 | until it ended | 791, 996, 1,056 |
| node-redis, before | 6,081, 6,113 | 1,108, 1,150 | until it ended | |
| node-redis, with the notice | 245, 250, 365 | 788, 1,100 | 755, 776, 787 | |

An earlier series had a leader with up to 39% steal time. Kills then cost valkey-go 876 and 886 ms, and a pause cost ioredis with its settings up to 1,681 ms and valkey-go 2,226.
go-redis with its settings also has `DialerRetries: 1`, which cuts a kill to 330 to 434 ms.

**The partition meets its 1.5 s. The kill misses its 250 ms with the Go clients, and at times with the others.** The successor led 34, 110 and 162 ms after the signal, and the election was about 10 ms of that. The rest passed
before the followers saw the connection close, presumably because Linux frees the memory of a process before its sockets. The libraries then add their own delays: go-redis
repeats a refused dial for half a second, and valkey-go delays its reload by up to 1 s.

## The tail after a failover

After a kill, p99 was back within 0.5 s. After a pause or a partition it grew for another 2 s, and 162 requests got `OOM`. I first took the tail for the backlog draining near capacity, but the
throughput showed that drained in 0.5 s. Stopping the load generator for 0.9 s reproduced the errors on one machine without any fault. A request kept its peak charge until its commit, and that includes
256 KiB for the interpreter when more than 16 scripts run. A backlog of 256 connections with 32 purchases each thus exhausted client memory with interpreters that had long been returned. Scratch memory is now
released when the request ends. The same burst went from 35 errors in two stops to none in three, although the second binary also had a fix for reads on tmpfs.

On the separate machines again, with that change, three kills and three pauses of 5 s caused no `OOM`. p99 was back 0.5, 1.0 and 1.6 s after the writes resumed from a pause. The kills cost
go-redis 553 to 640 ms and valkey-go 294, 308 and 1,072, and neither ioredis nor node-redis more than 244. `slotkv bench`, which retries at once, had a p99 of 111 ms in the interval of the one kill that I looked at.

## The two stalls of the promise check

- **A paused leader.** With a pause of 3 s, new writes succeeded after 0.7 s, and the writes in the paused process were answered when it resumed: the longest took 3,408 ms, as the
  promise check's 3,637 did. Only a client's timeout can end that wait.
- **A kill while the third replica is rebuilt.** The group has two voters then, so it has no quorum until the killed one restarts. That follows from the design; I did not reproduce it.

## A slow follower

A follower was stopped for 400 of every 500 ms, for 15 s. No leader changed and no library saw a gap of 100 ms. The median p50 of the intervals rose from 19 to 25 ms and their p99 from 43 to 47,
because a commit no longer takes the faster of two followers.

The notices were [removed later](leader-notices-removed.md).
