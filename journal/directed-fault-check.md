# Independent check of the directed faults

The fixes for the faults that directed tests found in 94888bb were checked from outside, on release builds, by a model
that had not written them. Each scenario ran in its own network namespace on one shared 32-core machine. The original
reproductions of the faults ran on a7af795 and on ba09a4f; those for the full disk and for security were rewritten for
the current flags. Each variant ran once, unless a count is given.

## What held

| Fault | Scenario | Result |
|---|---|---|
| Stale controllers | Forced recovery from a stale survivor; old copies of all three directories; all three empty | No store is deleted, and the map is rebuilt. Old copies under intact witnesses elect no leader until `force-recovery`, as documented. |
| Restore | 20 MB of scripts on each of two shards; client killed mid-restore, then all nodes killed | The scripts restore. The fences survive the restart and travel with a migration, `verify` and `backup` fail, and a repeated restore has all 20,000 keys. |
| Forced recovery | Two old replicas restart while the survivor is down and the controller is up | 8 s of polling never read the old value. |
| Expiry time | `SET PX` behind a 0.9 s script; `SET PX`, `GET` and `HPEXPIRE` behind a `BLPOP` | The lock holds, and the three variants equal Valkey. |
| Lua limits | 30,000 elements, 70,000 hash fields, a call after 26,000 elements, a jump over 100,000 statements, 201 locals | Equal to Valkey, except for the wording of the error for locals. |
| Refused `WATCH` | Both followers paused, then a transaction in another slot on the same connection | It commits. |
| Blocking | `BZPOPMIN` and `BLMOVE` on a wrong type; a push by `RENAME` or a script with a pipelined command behind it | Equal to Valkey. |
| IPv6 | All ports on `::1`; `valkey-cli -c` before and after a migration, `--cluster check`, `verify`, `backup`, `bench` | All work. |
| Full destination | 768 MiB ext4 volumes: an import of 900 MB; a foreign file during an import; a rebuild that does not fit | Refused at admission; rolled back with the disk as the reason; the rebuild finishes once space is free. The shard accepts writes at every probe, also after a restart. |
| Long names | 64 keys, and 64 hash fields, with 700 KB names; keys with 25 MB names | The former expire, and the latter migrate. |
| Abandoned import | Cancel with the destination killed, then empty and remove the source | `verify` passes 6 s after the restart. The directory has 104 MB then, and 13 MB after 12 s. |
| Containers | Shared `--dir`; nine phases of exchanged IP addresses | Both shards elect, and every phase verifies. |
| Security | Plain POST to the peer port; 80 MB of `EVAL_RO`; 4,200 idle connections to each port with a limit of 4,096 descriptors | Status 400; a new script runs; all 600 writes succeed, with at most 2,098 descriptors open. No entry inside a 0755 directory is readable by others. |

## Kernel packet drops between the leaders

Each node ran under its own group ID, so nftables could mark the connections between the two leaders. A random byte
quota let the link fail at an arbitrary point of each migration. One client ran `INCR` on the moving slot, followed
redirects, and checked each reply against its own count.

| Dropped direction | Migrations | With drops | Longest write |
|---|---|---|---|
| Both | 62 | 24 | 112 ms |
| From the caller | 59 | 31 | 111 ms |
| To the caller | 61 | 27 | 12 ms |

Every migration succeeded while the link was down, and no reply was wrong. Only four writes took about 111 ms, which
matches one ping delay plus one ping timeout. So the random quota seldom falls between `Handoff` and `Activate`, and the
failpoint matrix remains the main evidence for that window.

## Faults found and fixed

**A restore deleted the data and could never finish.** A shard stored 300 MB on a 768 MiB volume with a foreign file of
200 MiB, so it was inside its reserve. The admission check clamped the negative spare space to 0 and counted all stored
bytes as available. `restore --replace` cleared every shard, stopped at 65%, failed again when repeated, and left all
slots fenced. The cleared bytes now refill the reserve first, and this restore is refused before any deletion.

That check was too conservative at first: it applied the margin of an import and counted a recently grown Raft log as
used, and so refused backups that fit. [disk-space.md](disk-space.md) has the correction.

**Repeated controller calls.** A proxy that sends each call twice showed that `replica forget` reported an unknown node
after it had succeeded, and that `shard transfer-leadership` without `--to` raised the term from 2 to 4. The first now
carries a request ID, and the second carries the term to end (2 to 3). Treating an unknown node as success was rejected,
because it hides a mistyped address. By reading, the controller's other commands have a request ID or set an absolute value.

**A starting controller asked its peers for the cluster ID in sequence,** so one silent peer could use up the deadline.
It now shares the concurrent check of the nodes.

## Smaller findings

| Finding | Outcome |
|---|---|
| `status` showed no warning for an incomplete restore | It does now. |
| Directly after `recover-controllers`, two running nodes were logged as down | Refused heartbeats no longer count as silence; see [controller-recovery.md](controller-recovery.md). |
| A refused `shard.forward` had the prefix `ERR ERR` | A relayed error has one code. |
| A leader that lost its quorum answered a pending `WATCH` with a `MOVED` to its own address | Kept, and documented. It knows no better replica until it steps down 300 ms later, and `MOVED` is the only reply after which stock clients resend safely. |
| The tests of the full disk and four of the controllers stop on 94888bb before they reach their faults | Each fix was reverted alone on later code instead; the two entries above list the failures. |

The fix for repeated controller calls was later lost in a squashed commit (1144be9), together with its test, and restored in f1dc888.
