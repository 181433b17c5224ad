# Tag locks

## Problem

One mutex for each slot covered the whole of a command, disk reads included. A slot holds 2,441 full-size players, so
they shared a disk queue depth of one. After a cutover the destination is cold: in four goroutine samples all four lock
holders were in `pread`, and writes took 706 to 1,137 ms. The same mutex let one script delay every player of its slot,
and let readers starve the hold, so that a saturated slot could not be moved.

## Options

| Option | Verdict |
| --- | --- |
| Keep the slot's mutex, and drop it around each disk read | Not built. A script or a long scan still runs under it, so it solves a third of the problem. |
| Abort on every miss, load, run again | Not built as the main design: quadratic for a script with dependent misses, and useless against CPU time. It is used for contended tags only, at most 8 times. |
| Optimistic execution with validation | Not built. The store has no versions, so a reader would see torn values, and a long reader of a busy tag would never finish. |
| 64 striped locks for each slot | Not built. A slow script would delay 1/64 of the slot's players, which is 38 of them. |
| One queue of lock requests for each slot, granted in order | Not built. A hot tag would pay a goroutine wakeup for each command; `sync.RWMutex` lets a running goroutine take a free lock. |
| One `sync.RWMutex` for each tag in use, in a list on the slot | Chosen. |

## Decisions

**Locks are discovered, not declared.** A request starts with the tag of its first key. `keyspace` checks each lookup
against the locked set, and a lookup outside it extends the set and aborts the run. Scripts may use undeclared keys,
`EXEC` reads watched keys, `SORT` follows patterns and `SCAN` deletes expired keys; one check covers them all, and no
command can forget it. Different tags in one slot are rare, so the restart is too. The first plan let such a run
continue with the key reported absent, to collect all missing tags at once. That was dropped, because `WATCH` would have
registered keys in a run that is then discarded.

**Shared counters are merged at commit.** The key count, the version counter and the expiry horizon were read and written
by commands. They are now cached in the slot's state, and each transaction's changes are added under a mutex that is held
only while its effects join the batch. Effects stay blind puts, so the stored format and followers are unchanged.

**The gate is checked at commit.** The first idea was for a hold to wait for the admitted writers. A script at its time
limit would then have held every player for a second. Now the hold waits for nobody: a writer that finishes after the gate
has closed is discarded and redirected. `HoldReads` can no longer fail.

**Reads validate.** A command may now outlive its slot or its leader, and `Purge` or a successor's entries would tear what
it reads. The old code recovered any panic after the end of leadership. Waiting for commands before applying would let one
script stall a failover. Instead the overlay has a counter for each slot, which changes before such entries apply. Every
read compares it afterwards and unwinds with one known panic value. A command therefore never sees a torn value, and any
other panic ends the node.

**Long commands need a scheduler.** The slot's mutex was also, by accident, a limit of one core for each slot. Without
it 2,000 readers are all runnable, and Go gives each 10 ms before a heartbeat runs. Transactions now report progress every
1,024 reads or 8,192 Lua instructions. From the fourth report they need one of `GOMAXPROCS - 1` permits. A plain queue
would put a login behind all 2,000, so a tag has one waiter at a time, and work below 10 ms has priority. Time spent in
this queue does not count toward a script's limit.

**The sweeper locks one tag at a time.** It lists due entries without a lock and checks each again under its tag. The
garbage of a sorted set is keyed by version, which does not name its key, so the cleanup record now holds the tag's hash
and `RENAME` rewrites it. A record of 94888bb has none and locks the slot. 94888bb reads the longer record correctly.

**Pipelines preload by running twice.** Prefetching the first key's record would cover one of a purchase's reads. So after
a command has waited 80 µs for the disk, the next 16 run in the background under shared locks and are discarded. Reads
from the page cache take about 11 µs and do not trigger it, because running twice would cost more than it saves.

## Results

One machine under other load, one run each. Clients repeat a read-only script on one tag while its slot migrates; the
probe writes another tag of that slot.

| Scripts | 94888bb: result, longest probe | Tag locks: result, longest probe, hold |
| --- | --- | --- |
| 32 clients, 20 ms | rolled back, 647 ms | moved, 5 ms, 0.7 ms |
| 500 clients, 20 ms | rolled back, 10,066 ms | moved, 4 ms, 1.0 ms |
| 1 client, 990 ms | moved, 921 ms | moved, 2 ms, 1.0 ms |

With 500 clients the node's peak memory rose from 100 to 346 MiB, because each waiting script now has an interpreter.

## Full-size players on separate machines

The setting is that of [full-size-players.md](full-size-players.md): mixed shapes, uniform access, all four slots (2.9 GB)
in one migration. The binaries alternated on the same data, with a restart before each run, so the direction alternates too.
312de9b has the tag locks and nothing else; the third binary adds [warming](warm-leaders.md). Each cell is the longest write
in ms: in the 8 s before the migration / during it / in the 15 s after it.

| Ops/s | Direction | 94888bb | 312de9b | With warming |
| --- | --- | --- | --- | --- |
| 3,000 | one run each | 46 / 47 / 54 | 36 / 59 / 109 | 22 / 72 / 83 |
| 4,500 | to shard 1 | 50 / 96 / 322, and 44 / 594 / 1,180 | 39 / 79 / 3,965 (s) | 55 / 141 / 3,015 (s) |
| 4,500 | to shard 0 | 1,057 / 1,573 / 1,982 (s) | 196 / 1,270 / 1,425, and 3,179 / 6,816 / 7,569 (s) | 102 / 1,450 / 1,204, and 209 / 1,933 / 2,376 |

In the runs marked (s), shard 1 was led by a machine that lost 15 to 36% of its CPU time to its host, which I noticed only afterwards.

**By themselves the tag locks gained nothing here, and may have lost.** I had expected them to remove the stall. These disks answer in
0.1 to 0.2 ms, so a queue depth of one was not the limit; the leader's CPU was, at about 100 µs for each lookup in Pebble. 4,500
ops/s was close to its capacity, an export or a cold start pushed it over, and the backlog then followed the slots to the destination.
In the traces single lookups took 100 to 250 ms, and the goroutines were queued on the four locks of Pebble's block cache. `Preload` took another
16% of the CPU, just when it was short. What the locks do gain is isolation (the table above), and the overlap of reads on a slower
device, which these runs do not show. The stall went away with cheaper lookups; see [warm-leaders.md](warm-leaders.md).

The expected failure `long_script_blocks_its_tag` shows a read that waits for a script on another key of its tag.
