# The promises of 0.3.0

This lists what the project's brief and its documents promised at commit 6f8b9cf. Line numbers are those of that commit.

## Brief

| ID | Promise | Source |
| --- | --- | --- |
| B1 | Any range of slots moves between shards while clients read and write it, with no downtime, no misrouted request and no lost write. | brief:1 |
| B2 | Moving a slot loses no purchase, serves no stale inventory and does not stall writes for seconds, at night or when a few hundred slots run hot. The setting is 12 TB on 240 shards at 1.5 million ops/s, scaled down. | brief:3 |
| B3 | The destination takes a consistent snapshot and tails the changes. The cutover is atomic and fenced by a new epoch. Until then the source is authoritative, and a cancel only discards the copy. | brief:5 |
| B4 | A slot with 80,000 writes/s against a destination that applies 50,000 is detected, and refused or throttled. The migration does not loop. | brief:8 |
| B5 | If a leader fails over or is partitioned in mid-migration while another node has a newer epoch, the two never both accept writes for a slot. | brief:9 |
| B6 | The system copes with 20,000 clients that refresh their routes after each cutover, beside a 2 GB sorted set. | brief:10 |
| B7 | An acknowledged write is durable on a majority of the owning shard, and survives minority crashes, migrations, cancels and failovers. | brief:13 |
| B8 | Each key is linearizable. Every read reflects all earlier acknowledged writes, and only the current epoch's owner serves it. | brief:14 |
| B9 | Multi-key operations in one slot stay atomic during a migration and never apply in part. | brief:15 |
| B10 | During a cutover, writes to the moving slots pause for at most 500 ms or get a retryable redirect. | brief:16 |
| B11 | Unreachable owners fail requests and never answer wrongly. | brief:16 |
| B12 | Every migration ends fully complete or fully rolled back, with no key missing or duplicated. | brief:17 |
| B13 | The system itself is written in Go. | brief:19 |

## Core: durability and consistency

| ID | Promise | Source |
| --- | --- | --- |
| C1 | The guarantees hold while processes are killed, paused or partitioned, machines lose power, and one replica of each shard returns with an empty, old or damaged disk. | docs/guarantees.md:3 |
| C2 | An acknowledged write is on disk on a majority, provided that a majority keeps its disks and they honor `fdatasync`. | docs/guarantees.md:8, README.md:32 |
| C3 | A read sees every write acknowledged before it was sent. That includes nil replies, errors, expiry and writes that changed nothing. No guarantee depends on a clock. | docs/guarantees.md:9, docs/design/architecture.md:18, README.md:33 |
| C4 | After `READONLY` a follower answers read-only commands, `EVAL_RO` and transactions of those, and none is stale. Writes, `WATCH`, tracked reads and a blocking `XREAD` get `MOVED`. | docs/clients.md:95-99 |
| C5 | An expired key never returns, also under a slower clock or after a failed command. Expiry uses the time of execution. | docs/guarantees.md:9, docs/design/data-types.md:99, CHANGELOG.md:171 |
| C6 | A command, transaction or script (one slot, 64 MB of writes) applies whole or not at all, also during a migration. A new leader completes a committed one above 4 MiB before it serves the slot. | docs/guarantees.md:10, docs/design/architecture.md:123 |
| C7 | `MOVED`, `UNAVAILABLE` and ordinary errors (`WRONGTYPE`, `EXECABORT`, `OOM`) mean that nothing changed. If that is not certain, the reply is `UNKNOWNOUTCOME`. | docs/clients.md:11-14, docs/design/architecture.md:21 |
| C8 | At most one shard serves a slot, and two nodes never both acknowledge writes to it. | docs/guarantees.md:18, docs/design/architecture.md:16 |
| C9 | A silent leader is replaced after about 0.7 s. An isolated one answers open writes with `UNKNOWNOUTCOME` and redirects clients after about 1 s. After 3 s without a leader a shard answers `UNAVAILABLE` at once. | docs/guarantees.md:18, docs/design/replication.md:58-62, docs/design/architecture.md:111 |
| C10 | A leader hands over for a slow or full disk, slow apply, lack of CPU or missing data, but not for overload. One replica with a bad link cannot depose it. | docs/design/replication.md:35-49 |
| C11 | On SIGTERM a leader hands over, redirects for 300 ms, answers the commands that it has started, and exits. SIGTERM also stops a node that waits for an imported table. | docs/design/replication.md:68, CHANGELOG.md:48 |
| C12 | With all controllers down, shards serve, elect leaders, restart and finish the migrations that have started. | docs/design/architecture.md:10 |
| C13 | A restarted replica takes no part in Raft until it has proof that its disk is current. A copy of the disk gets no such proof. | docs/design/replication.md:78-101 |
| C14 | A large result (`SUNIONSTORE`, `COPY`, a `SET` above 512 KiB) becomes visible in one step. After a failover in between, the partial version is dropped. | docs/design/architecture.md:118, docs/design/data-types.md:114 |
| C15 | Every queue, cache and retained log has a limit and a defined behavior at that limit. | docs/design/architecture.md:26 |

## Migration and rebalancing

| ID | Promise | Source |
| --- | --- | --- |
| M1 | At a cutover a request to a running node is held for at most 450 ms, and then executed or redirected. | docs/guarantees.md:11, docs/design/migration.md:149 |
| M2 | The work in the pause does not depend on the number of keys, and the hold waits for no command. Other slots pause only to load a script. | docs/design/migration.md:38, docs/design/architecture.md:77 |
| M3 | A migration completes or rolls back with no key missing or duplicated. After a rollback the source has all data, and the status gives the reason. | docs/guarantees.md:12, docs/moving-slots.md:47 |
| M4 | `slotkv cancel` and `CLUSTER CANCELSLOTMIGRATIONS` succeed only if the migration rolled back. | docs/guarantees.md:12, docs/commands.md:403, internal/cli/migrations.go:35 |
| M5 | A migration resumes or rolls back by itself after a leader of either shard, or the sending follower, fails. | docs/moving-slots.md:14, docs/design/migration.md:104-107 |
| M6 | A migration continues around one failed link, in one or both directions. During a cutover that adds about 100 ms. | docs/design/migration.md:105, docs/design/migration.md:114 |
| M7 | A shard can take part in several migrations at once, and a slot in one. Imported data is invisible to commands and expiry until it is activated. | docs/design/migration.md:4, docs/design/migration.md:17 |
| M8 | `slotkv migrate` runs one all-or-nothing migration for each source, exits non-zero unless all succeed, and leaves them running if interrupted. | internal/cli/migrate.go:20 |
| M9 | A migration diverges when writes exceed 90% of the destination's capacity. `throttle` limits them to 50-85%, for any number of connections, pipeline depth and value size, and delays no other connection. `refuse` rolls back and names both rates and the busiest slot. | docs/design/migration.md:123-135, CHANGELOG.md:153 |
| M10 | A migration rolls back after 30 s without progress, 10 minutes of throttling or 30 s without a shrinking lag, 60 s behind a large build, 10 hold attempts, or 8 GiB of retained log. | docs/moving-slots.md:49-52, docs/design/migration.md:151-155 |
| M11 | A migration that does not fit on a destination replica is refused, or rolls back before the reserve is touched and frees its space within seconds. It never causes a client write to be refused. | docs/design/migration.md:108, docs/design/storage.md:154-155 |
| M12 | Migrations, rebuilds and backups slow down while over 1% of commands exceed `--latency-objective` (35 ms), to no less than 32 MiB/s. | docs/moving-slots.md:25 |
| M13 | `import-limit` is shared by all imports of a shard, applies to running ones, and survives failovers and restarts. 0 removes it. | internal/cli/import_limit.go:18 |
| M14 | A replica that still fetches an imported table serves none of those slots, is not ready and is handed no leadership. | docs/design/migration.md:80 |
| M15 | A plan brings every shard within 5% of the mean by load, 3% by bytes, or one slot. One plan is active, and it survives the death of the command or a controller. `--dry-run` changes nothing. The exit code is non-zero unless it completes. | docs/rebalancing.md:25-27, internal/cli/rebalance.go:23, internal/cli/rebalance.go:43 |
| M16 | A plan gives a machine at most half of its free disk space, omits migrating slots and silent shards, and when relieving a hot shard moves nothing to an overloaded one. It obeys `--moves-per-shard`, `--moves-per-machine` and `--max-move-size`. | docs/rebalancing.md:31-33, docs/rebalancing.md:86-88 |
| M17 | `pause` starts no more migrations. `cancel` rolls back those not handed off. A failed move is retried after 2, 4 and 8 s, and then the plan ends as `failed`. | docs/rebalancing.md:37-41 |
| M18 | The automatic mode is off by default and never interrupts an operator's plan. Above an imbalance of 1.15 and 1,000 ops/s it starts after 6 s, or at once after 1.5 s of queueing. `status` explains an imbalance that it leaves. | docs/rebalancing.md:45-50 |
| M19 | A window runs one plan a day and cancels the rest when it closes. An automatic plan is cancelled after 15 minutes without progress. Event plans move a slot at most twice in 10 minutes. | docs/rebalancing.md:52-55, docs/design/rebalancing.md:52 |

## Commands, transactions and scripts

| ID | Promise | Source |
| --- | --- | --- |
| T1 | Replies and error texts equal those of Valkey 9.1 in cluster mode, in RESP2 and RESP3, except for the differences that the command page lists. | docs/commands.md:3-13 |
| T2 | A runtime error in `EXEC` rolls back every command. The reply is one `EXECABORT` that names the failed command. | docs/commands.md:8, docs/commands.md:330 |
| T3 | A script that raises an error or exceeds a limit applies nothing. One that returns an error keeps its writes. A failure caught by `pcall` undoes only that command. | docs/scripting.md:20-33 |
| T4 | `ONCE` commits its token with the write. Until the token expires, also after a failover or migration, a retry returns the first reply and changes nothing. | docs/commands.md:45-47, docs/clients.md:38 |
| T5 | If the wrapped command fails, or its reply exceeds 8 MB, `ONCE` applies nothing and stores no token. A blocking command stores it when it pops, not when it times out. | docs/commands.md:51-59 |
| T6 | `ONCE` refuses a token used with other arguments, in another slot (`CROSSSLOT`) or holding a value (`WRONGTYPE`), commands without a slot, and use inside a script. `EVAL` and `EVALSHA` count as one command. A retry keeps the first expiry and may use the other RESP version. | docs/commands.md:52-62 |
| T7 | After a cutover or failover, `EXEC` with `WATCH` returns null, never `MOVED`. A `WATCH` answered with an error watches nothing. Watched keys must be in the transaction's slot. | docs/clients.md:109, docs/commands.md:333 |
| T8 | `FLUSHALL`, `SCAN` and commands that change the connection are refused inside `MULTI`. `MULTI` or `WATCH` inside `MULTI` makes `EXEC` abort. | docs/from-valkey.md:28, CHANGELOG.md:90 |
| T9 | A `SCAN` cursor stays valid across restarts and failovers, and no key is returned twice. `SCAN` and `KEYS` do not see the inside of a transaction, and read each page of one tag atomically. | docs/commands.md:298, docs/commands.md:315, CHANGELOG.md:32 |
| T10 | `SCAN`, `KEYS`, `DBSIZE` and `FLUSHALL` cover the slots that the shard owns. `FLUSHALL` is atomic for each slot. | docs/commands.md:315, docs/commands.md:422-424 |
| T11 | Blocked clients are served in order, before the next command on their slot, which waits at most 225 ms for a stalled one. They stay blocked when a key gets another type. | docs/design/clients.md:46, CHANGELOG.md:173 |
| T12 | A script may use any key of the slot of its `KEYS`. Other slots, any key without `KEYS`, and shard-wide or node commands are errors. Blocking commands return at once, and `SPUBLISH` is delivered when the script commits. | docs/scripting.md:39-42 |
| T13 | Scripts of `SCRIPT LOAD` (on any replica) and `EVAL` survive restarts, failovers and migrations. The former are never evicted. Of the latter a shard keeps the 500 most recently used, up to 16 MB. | docs/scripting.md:46-51 |
| T14 | A script is rolled back at 1 s of run time, 64 MB of Lua values or a reply of 64 MB, also inside commands, patterns and `gsub`. `pcall` cannot catch the first two. The other listed limits give a Lua error or a refusal. | docs/scripting.md:57-68, CHANGELOG.md:169 |
| T15 | Lua 5.1 has Valkey's libraries and conversions, apart from the listed differences. Scripts may use `TIME` and randomness freely. | docs/scripting.md:3, docs/scripting.md:74-115 |
| T16 | A disk read, script or long command delays only the keys of its own hash tags, and no cutover. | docs/scripting.md:70, docs/design/architecture.md:68, CHANGELOG.md:130 |
| T17 | A collection may be larger than memory. A listing is streamed from a snapshot without a size limit and delays nobody else. Deleting a key is quick whatever its size. | docs/clients.md:132-133, docs/commands.md:25 |
| T18 | Commands have their listed complexities. No operation holds a whole large sorted set in memory, and deleted or acknowledged stream entries never slow a later read. | docs/commands.md:29, docs/design/big-keys.md:4, docs/design/data-types.md:83 |
| T19 | Automatic stream IDs keep increasing if the next leader's clock is behind. `XREADGROUP` and `XAUTOCLAIM` return at most 65,536 entries, and the next call continues. | docs/design/data-types.md:88-95 |
| T20 | Expired keys do not accumulate under a high write rate, and a write waits at most 100 ms for the sweeper. Long names expire, migrate, verify, back up and restore. | docs/design/data-types.md:103-108, CHANGELOG.md:170-174 |
| T21 | No arguments cause a panic, a malformed reply or leaked storage keys. Unsupported commands fail with the listed errors. | docs/design/data-types.md:126, docs/commands.md:443-467 |

## Clients

| ID | Promise | Source |
| --- | --- | --- |
| L1 | go-redis, valkey-go, ioredis, node-redis, BullMQ, redis-py and `valkey-cli -c` work with default options while slots move and leaders fail. valkey-go and node-redis resend no write. | docs/clients.md:44-55 |
| L2 | `TRYAGAIN`, `CLUSTERDOWN` and `ASK` are never sent. During an election a request is held for up to 450 ms. | docs/clients.md:17 |
| L3 | A pipeline's commands on one slot take effect in order. After one is redirected, so are all that had arrived for that slot, and a forwarded transaction does not overtake it. | docs/clients.md:107, CHANGELOG.md:32 |
| L4 | An open `MULTI` that meets a cutover or failover is redirected and applies nothing, unless it is forwarded. | docs/clients.md:108 |
| L5 | Transactions of redis-py and phpredis, up to 256 KiB and without `WATCH`, are forwarded to the right leader, so they neither stall nor fail. | docs/clients.md:61, docs/design/clients.md:11-16, CHANGELOG.md:115 |
| L6 | At a cutover or failover, blocked commands get `MOVED`, subscribers a `sunsubscribe` push, and tracking clients an `invalidate` for each tracked key of the slot. | docs/clients.md:110-113 |
| L7 | Clients write again about 1 s after a leader is killed or cut off. With the listed settings they leave a paused one in 1 to 4 s. node-redis needs none if there are several shards. | docs/clients.md:79-87 |
| L8 | A dead replica leaves the slot map after about 3 s, or 6 s if its leader has not lost it too. | docs/clients.md:100, docs/design/rebalancing.md:76 |
| L9 | 20,000 clients that refresh their routes and the users of a 2 GB sorted set are both served, and the set can move within the memory budget. | docs/guarantees.md:21 |
| L10 | `go run ./cmd/slotkv demo` and `go test ./...` need only Linux and Go 1.26. `cluster up` returns once every slot is served and restarts stopped processes with their data. `cluster down` keeps the data. | README.md:8, internal/cli/cluster.go:63, internal/cli/cluster.go:245 |
| L11 | `slotkv bench` checks every answer and exits non-zero after a wrong answer, failed operation, rollback or write above `--max-stall`. `slotkv chaos` does so after a violation. | docs/benchmarking.md:136, docs/design/chaos.md:11 |

## Overload and limits

| ID | Promise | Source |
| --- | --- | --- |
| O1 | While over 256 requests are queued, one that has waited 400 ms gets `UNAVAILABLE` and has not been executed. With 10,000 connections offering 40,000 ops/s, refusals came within 1.1 s. | docs/clients.md:22, README.md:48 |
| O2 | A transaction is refused whole, and a pipeline command by command. The five listed libraries return the error and resend nothing. | docs/clients.md:26 |
| O3 | Slots and tags take turns, so refusals hit the busiest. Requests that wait for one tag delay no other. A request without a key is never paused or refused. | docs/clients.md:23, docs/design/architecture.md:93, CHANGELOG.md:42 |
| O4 | Thousands of connections neither collapse an overloaded shard nor make its leader hand over. Concurrent large transactions do not refuse each other. | CHANGELOG.md:42 |
| O5 | Small writes pass large transactions and scripts, and small requests pass clients that do not read. A write behind slow replication waits instead of getting `MOVED`. | CHANGELOG.md:149 |
| O6 | A command beyond a limit fails and changes nothing: a string of 512 MB, 64 MB of writes, or an unstreamed reply of 64 MB. Results computed from stored data have no limit outside `MULTI` and scripts. | docs/commands.md:17-26 |
| O7 | An argument above 32 MiB, or a command or transaction above 80 MiB or 1,048,576 arguments, gets an error, and the connection stays usable. | docs/clients.md:123-124 |
| O8 | `--memory` bounds the resident size of the whole node. It should be at least 256 MiB, and the minimum is 64 MiB. | docs/design/storage.md:125, docs/sizing.md:19 |
| O9 | A transaction fits if `--memory` is 20 times its keys and values, or 33 times for values of 20 bytes. | docs/sizing.md:25 |
| O10 | Large requests beyond client memory (a quarter of `--memory`) get `OOM` within about 2 s, unexecuted. Watches, subscriptions and blocked commands beyond their share get `OOM`, and tracked keys are invalidated. | docs/clients.md:125-126 |
| O11 | A node accepts one client for each 20 KiB of `--memory`, within its open files less a reserve, and then answers `ERR max number of clients reached`. A reset connection frees its memory. | docs/clients.md:122, CHANGELOG.md:44 |
| O12 | A client that does not read is disconnected after 60 s, or 1 s or less once half of client memory is in use. So is a subscriber with 32 MiB waiting. | docs/clients.md:127-128 |
| O13 | Nothing is evicted. Below the disk reserve, writes that add data get `OOM`, while reads, deletes, expiry and exports continue. A node restarts on a full disk. | docs/recovery.md:11, docs/design/replication.md:125, CHANGELOG.md:136 |
| O14 | Twice the shard's data plus 3.5 GiB is enough disk. The space of cleared slots and mass deletions is reclaimed by a checkpoint within 5 to 10 s. | docs/sizing.md:32, docs/design/storage.md:150-153 |

## Backup and restore

| ID | Promise | Source |
| --- | --- | --- |
| K1 | A backup holds every slot exactly once, also while slots move and leaders fail. Writes continue. `--dir` must be empty or absent. | docs/backup.md:19, docs/backup.md:45 |
| K2 | Each slot is from one instant, with every write acknowledged before the start and no partial transaction or script. | docs/backup.md:46 |
| K3 | A backup holds all types, absolute expiry times, `ONCE` tokens and the scripts of `SCRIPT LOAD`, and restores into any number of shards. | docs/backup.md:3, docs/backup.md:49 |
| K4 | An incremental backup restores in one step. Without `--trust-base` it is intact even if its base is damaged. | docs/backup.md:57-60, docs/design/backup.md:22 |
| K5 | `backup check` needs no cluster, reads everything that a restore would, and finds damage. | docs/backup.md:62, docs/design/backup.md:23 |
| K6 | `prune` keeps the newest `--keep` restorable backups of each cluster, all within `--keep-within`, and the data that kept or running backups need. It may run beside a backup. | docs/backup.md:66-72 |
| K7 | `prune` leaves the files of other programs, and incomplete backups unless asked. A broken backup does not count toward `--keep` and gives exit code 1. `--dry-run` changes nothing. | docs/backup.md:67-75 |
| K8 | `restore --tag` replaces exactly that tag's keys in one transaction. `WATCH` and tracking notice, and no command is refused. A tag that is absent or above 32 MiB is refused. | docs/backup.md:79-85 |
| K9 | A restore changes nothing if the backup is damaged or incomplete, if disk space is lacking, or if the target has keys and `--replace` is not given. | docs/backup.md:89, docs/design/backup.md:32-34 |
| K10 | Restored slots answer `UNAVAILABLE` until all are loaded, as do `DBSIZE`, `SCAN`, `KEYS` and `RANDOMKEY` on their shards. Clients never see partial data, and other slots keep serving. | docs/backup.md:89-91 |
| K11 | A fence survives restarts and migrations. A batch repeated after a failover applies once. A write acknowledged after the first deletion is kept. | docs/design/backup.md:36-43 |
| K12 | An interrupted restore leaves one of four documented states and is completed by repeating it. `FLUSHALL` removes a shard's fences. While a slot is fenced, `status`, `verify` and `backup` fail and say why. | docs/backup.md:93-100 |
| K13 | The commands exit non-zero on failure, and retry a dead seed, stalled shard or failing S3 server for `--stall-timeout`. If the command dies, a follower's pinned state is released after two minutes. | docs/backup.md:15, docs/backup.md:27, docs/design/backup.md:15 |

## Import and export

| ID | Promise | Source |
| --- | --- | --- |
| I1 | A live import needs an empty destination. Until `--finish` succeeds, commands get `UNAVAILABLE`, and `status`, `verify`, `backup` and `export live` fail. `SCRIPT LOAD` is allowed. | docs/import.md:10, docs/import.md:56 |
| I2 | No write is applied twice or skipped, and a transaction or script on one slot applies atomically, also if a destination leader fails or slots move there. | docs/import.md:61-65 |
| I3 | Repeating the command resumes a killed importer, also in mid-snapshot. It continues after a broken connection or a failover of the source. | docs/import.md:66-67 |
| I4 | If the source's backlog lacks the offset, it lacks imported writes, or it runs `FLUSHALL`, the importer reports that and reloads that shard's slots. | docs/import.md:68 |
| I5 | The import stops if the source moves slots. It does not start or finish with a half-moved slot, a primary with keys but no slot, or disagreeing nodes. | docs/import.md:69-70 |
| I6 | `--finish` compares every key, value and expiry time, and fails naming the key if one differs or the source accepts a write. `--repair` fixes up to 100,000 keys. No key expires at the destination before `--finish` restores the exact times. | docs/import.md:28-36, docs/design/import.md:15 |
| I7 | The source's `WAIT` and `FAILOVER` ignore the importer, and `SHUTDOWN` does not wait for it. Except with `--finish`, it disconnects within a second rather than satisfy `min-replicas-to-write`. | docs/import.md:41-49 |
| I8 | `import abandon` deletes only the keys of fenced slots and opens them. `import release --accept-data-loss` applies what was received, restores expiry times and names incomplete slots. | docs/import.md:71-72, internal/cli/import.go:82, internal/cli/import.go:102 |
| I9 | `import files` refuses a truncated or corrupt file before anything changes, and needs up to 30 MB for each core whatever the size of the files. | docs/import.md:80-82 |
| I10 | With `import files` each key appears whole with its absolute expiry. An existing key ends the import unless `--replace` is given. Repeating resumes it. | docs/import.md:84-85 |
| I11 | The importer prints each unsupported case with its key, and stops before it unless `--skip-unsupported` is given. It imports the scripts that it sees in use and reports the rest. | docs/import.md:54, docs/import.md:90-100 |
| I12 | `export live` has a backup's guarantees, and its file appears only when complete. The listed servers load each format. `portable` fails naming a key with field expiry or an entry of a disputed size. | docs/import.md:109-120 |
| I13 | `DUMP` and `RESTORE` exchange values up to 32 MB with Valkey and Redis, whose `MIGRATE` works. A `ONCE` token survives slotkv's own payloads and files. | docs/import.md:126-127 |

## Upgrade and stored formats

| ID | Promise | Source |
| --- | --- | --- |
| U1 | A cluster of 0.1.0 or 0.2.0 upgrades by restarting one machine at a time. An import that 0.2.0 began resumes. | CHANGELOG.md:7, CHANGELOG.md:19 |
| U2 | A shard, or the controllers, switch to the new cluster version only once all members run it, or at a `force-recovery`. `status` warns until then. | docs/operations.md:148-151 |
| U3 | Before the switch a process can return to the old binary. Afterwards the old binary refuses to start or join. | docs/operations.md:150 |
| U4 | A shard that has not switched refuses restores, live imports and commands that need a new format. A migration to it from an upgraded shard fails after 30 s. | docs/operations.md:152, CHANGELOG.md:10 |
| U5 | During a rolling upgrade from 0.1.0, a transaction above 4 MiB reverts no acknowledged write, and no stream or migration stops an old replica. | CHANGELOG.md:34 |
| U6 | Stored and wire formats are versioned and checksummed. A binary refuses a newer version, and every later binary opens version 1. Backups of versions 1 and 2 still restore, and 0.2.0 refuses version 3. | docs/design/storage.md:164, docs/design/replication.md:211, CHANGELOG.md:20 |
| U7 | A flag overrides the environment, which overrides the file. An unknown key or a bad value stops the process and names the line. Sizes with a comma and `NaN` are refused. | docs/operations.md:202-212, CHANGELOG.md:17 |

## Recovery and membership

| ID | Promise | Source |
| --- | --- | --- |
| R1 | A group works while two of three members run. One member with an empty, old or damaged disk repairs itself, and a rebuilt one votes only once it has caught up. | docs/recovery.md:3, docs/operations.md:119 |
| R2 | A replica with a damaged store keeps its log and vote, so the shard serves with a quorum of logs and one store. If no store is intact, the replicas salvage one from each other. | docs/design/replication.md:133-141 |
| R3 | A torn log tail is ignored, and a failed `fsync` ends the process without an acknowledgement. A read error or damaged MANIFEST neither deletes other slots nor revives old values. Tables are checked in the background. | docs/design/replication.md:119-137, CHANGELOG.md:30-33 |
| R4 | On the directory of another shard or cluster, a process exits and changes nothing. A new group forms only if all peers answer and none has voted or holds data. | docs/design/replication.md:127, docs/design/replication.md:178 |
| R5 | Beside a dead machine another may reboot cleanly, and its shards resume when it is back. | docs/recovery.md:27, CHANGELOG.md:40 |
| R6 | `trust-disks` resumes all waiting nodes and controllers, also without the controllers, and loses no write if no disk was restored. A log known to have lost writes is not resumed. | docs/recovery.md:38, docs/design/replication.md:110, internal/cli/trust_disks.go:21 |
| R7 | `force-recovery` refuses if the group can still elect a leader, if a reachable replica has newer data, or if the survivor has lost its data files. | docs/recovery.md:57 |
| R8 | After a forced recovery, old replicas are fenced once they reach the survivor or a controller, also across restarts, and then discard their state and rejoin. | docs/design/replication.md:154-167, internal/cli/force_recovery.go:19 |
| R9 | `recover-controllers` changes no key and can be repeated. Controllers of another cluster refuse it. | docs/recovery.md:71, internal/cli/recover_controllers.go:17 |
| R10 | Controllers with an old state accept no change until they have rebuilt it from the nodes. Migrations continue, and no ID is assigned twice. Healthy controllers do not rebuild. | docs/design/controller-recovery.md:9-24, CHANGELOG.md:41 |
| R11 | A node deletes its replica only on proof from its own Raft group. | docs/design/controller-recovery.md:28 |
| R12 | `ok-to-stop` exits 0 only if every shard and the controllers, asked at that moment, keep a majority of voters that follow the leader, have caught up, have no damaged table, reach each other and have disk space. | docs/operations.md:142, docs/design/replication.md:71, internal/cli/ok_to_stop.go:25 |
| R13 | With `--reserve`, two scripts cannot both pass until the processes have restarted or the time (at most 1 hour) has ended. | docs/operations.md:144 |
| R14 | A spare copies the data before the old replica is removed. That happens by itself after `--repair-delay` (5 minutes; 0 disables it), with a live spare on another machine and if possible in another zone. | docs/rebalancing.md:66, docs/rebalancing.md:89, CHANGELOG.md:48 |
| R15 | Unsafe requests are refused with a reason and a non-zero code: removing a shard with slots, draining the last shard, replacing a replica beside one that is down, naming a bad spare or leader, and forgetting a running node. | docs/rebalancing.md:4, docs/rebalancing.md:71-80 |
| R16 | A drained shard accepts no slots until `undrain`. Shard numbers are never reused. Leaders are spread evenly, also after failures. A topology file puts a shard's replicas on different machines. | docs/rebalancing.md:63-69, docs/many-machines.md:4 |
| R17 | `verify` fails unless every slot has one owner, replicas agree and are readable, no shard keeps foreign keys, and no restore is unfinished. It may run under traffic and migrations. | docs/recovery.md:77, internal/cli/verify.go:17 |

## Monitoring

| ID | Promise | Source |
| --- | --- | --- |
| N1 | `status` exits non-zero unless every slot is served and unfenced and the controllers have a leader. It works without the controllers, and names the problem in every case of the recovery page. | internal/cli/status.go:25, docs/monitoring.md:33, docs/recovery.md:4 |
| N2 | A planned stop shows at once and a crash within about 1 s. That takes 3 s if the leader and another replica crash, and 6 s for all three. | docs/monitoring.md:34 |
| N3 | `status`, the page and `cluster_warnings` report down or voteless members, full disks, small spares, credential problems, `--memory` above the cgroup's limit, shared machines, data damage, and a migration stuck for 5 s. | docs/monitoring.md:28-40, CHANGELOG.md:58 |
| N4 | `/readyz` is 200 only for a spare, a voter that knows its leader and is at most 10,000 entries behind, or a controller that reaches its leader. A node stops being ready on SIGTERM. | docs/monitoring.md:17-18 |
| N5 | The status page is read-only, updates every 2 s, says "Outdated" if its controller stops answering, and shows the shards without a quorum of controllers. | docs/monitoring.md:46, docs/monitoring.md:62 |
| N6 | `events` lists the last 5,000 elections, migrations, plans, repairs, starts and stops, and every request that can change the cluster, with its user, address and error. | docs/operations.md:165-174 |
| N7 | `SLOWLOG` keeps the last 128 requests of 100 ms or more. The duration is the time that the client waited for the node, and its parts add up to it. | docs/monitoring.md:67, docs/monitoring.md:81 |
| N8 | `SLOWEST REQUEST` is the longest request on the moving slots until 15 s after the cutover. `SIZE` and `MOVED` count stored bytes. | docs/moving-slots.md:18-21, docs/design/migration.md:49 |
| N9 | The listed metrics exist with their stated meanings, and the example alerts use them. `INFO commandstats`, `latencystats` and `LATENCY HISTOGRAM` have Valkey's formats. | docs/monitoring.md:96, docs/monitoring.md:119-182, packaging/prometheus-alerts.yml:5 |

## Security

| ID | Promise | Source |
| --- | --- | --- |
| S1 | Without credentials a process listens only on loopback. With any other address it exits before it touches its data directory. `--users-file` requires `--tls-dir`. | docs/security.md:3-12 |
| S2 | With `--tls-dir` the peer port has mutual TLS 1.3, also with `--plaintext-clients`. | docs/security.md:10, docs/security.md:39 |
| S3 | The roles `read-only`, `application` and `operator` allow only their listed commands, and others get `NOPERM`. | docs/security.md:47-53, docs/import.md:4 |
| S4 | Over HTTP, the page and metrics need `read-only`, profiles `operator`, and the probes no role. | docs/monitoring.md:6-15 |
| S5 | Passwords never appear in logs, `SLOWLOG`, `CLIENT LIST` or reports, and no flag takes one. Nodes neither store nor log S3 credentials, and with `--relay` never receive them. | docs/security.md:38, docs/security.md:67, docs/backup.md:25, docs/backup.md:34 |
| S6 | SIGHUP reloads users and certificates. If a file is invalid, all previous credentials stay, and the log and `status` say why. During a rotation both passwords work. | docs/security.md:72-78 |
| S7 | A reload closes the connections whose user or password is gone or whose role has changed, and no others. `users` replaces a password file only with `--overwrite`. A certificate's expiry is announced 30 days ahead. | docs/security.md:83-88 |
| S8 | Only an operator can make a node read or write a backup, and only in a location that the command has marked. Created files and directories are accessible only to the process's user. | docs/security.md:97-99 |
| S9 | A connection has 10 s to authenticate, and until then may send only `AUTH`, `HELLO`, `RESET` and `QUIT`, with 10 arguments of 1 KiB and 4 KiB in all. A web page cannot send commands to a cluster on loopback. | docs/security.md:103-105, docs/design/clients.md:73 |
| S10 | Clients cannot use a node's reserve of open files. Silent connections to the HTTP or peer port exclude neither probes nor peers. | docs/security.md:107, docs/design/clients.md:70 |
| S11 | Scripts have no `io`, `debug`, `load`, `require` or `os` beyond `clock`. Globals and libraries are read-only, so one run cannot affect another. `flags=no-writes` makes a script read-only. | docs/scripting.md:77-86 |

## Stated exceptions

"Added" is the first commit whose diff of the documents has the caveat's wording (`git log -G`), so an earlier wording may be older.
**Flag** marks a caveat that was added after a failing run or check, and whose cause is not fixed or is fixed only in part.

| ID | Exception | Source | Added |
| --- | --- | --- | --- |
| X1 | The default throttle can delay writes by more than 500 ms, "for seconds" (B2, B10). **Flag:** the earlier throttle kept 225 ms but did not converge, and its fix gave up the bound (journal/throttle.md:5-10). | docs/guarantees.md:19, docs/moving-slots.md:42 | 6598eec |
| X2 | A client with a new connection for each request escapes the throttle, and the migration rolls back. **Flag:** left by the same fix (journal/throttle.md:63). | docs/design/migration.md:137 | 6598eec |
| X3 | Without an import limit, divergence may be detected only after the snapshot (B4). | docs/guarantees.md:19 | a0e2544 |
| X4 | During migrations the longest write took up to 1.9 s under 80,000 writes/s on a slower machine, 449 to 770 ms with 240 shards on one machine, and 0.7 to 1.6 s in a surge (B2, B10). **Flag:** listed as figures, and not as misses of the bound. | docs/performance.md:71, docs/performance.md:88-91 | 698a568 |
| X5 | `slotkv migrate` of an overloaded slot runs at 30 MB/s. **Flag:** this is an open finding, whose writes of 946 ms and refusals of 2.4 s the page omits (journal/promise-check-of-scheduler.md:76-78). | docs/performance.md:50, docs/performance.md:67 | 698a568 |
| X6 | The 450 ms cover one request to one running node, and a redirected request counts separately on each shard. No test asserts a duration (B10). | docs/guarantees.md:11, docs/design/migration.md:54, docs/design/verification.md:10 | a0e2544 |
| X7 | Latency beside the routing storm and the 2 GB set is "measured, not promised" (B6). | docs/guarantees.md:21 | 9999c27 |
| X8 | An overloaded shard refuses requests, and a pipelined command that follows a refused one may have run (B1). With 17,000 connections a reply or refusal took up to 4 s. | docs/clients.md:27, docs/performance.md:47 | 8c651cd, 698a568 |
| X9 | Transfers no longer keep the clients' tail within 1.6 times its usual value. | CHANGELOG.md:24 | 3da1de5 |
| X10 | If the new owner loses its majority after the handoff, the slots are unavailable (B1). | docs/guarantees.md:11, docs/design/migration.md:110 | c8dd0e7 |
| X11 | A cancel that times out may still take effect. `SCAN`, `KEYS` and `DBSIZE` are not snapshots, and a `SCAN` over all shards can miss or repeat the keys of a moving slot (B12). A client-side cache is stale until invalidated (B8). | docs/guarantees.md:9-12 | a0e2544 |
| X12 | After `UNKNOWNOUTCOME`, a timeout or a broken connection, a write may apply at any later time. Most clients resend it, which can charge twice without `ONCE`. | docs/guarantees.md:8, README.md:37 | a0e2544, 7167825 |
| X13 | A script that returns an error keeps its writes. Pipelines are not atomic, and `FLUSHALL` only for each slot (B9). | docs/guarantees.md:10, docs/commands.md:423 | 0d837b7, 4499542 |
| X14 | A script loaded during a cutover may stay on the source. `SCRIPT FLUSH` does not migrate. | docs/clients.md:114, docs/design/migration.md:33 | ea6fc45, c8dd0e7 |
| X15 | Messages published around a cutover are lost, and a resent `XREAD` with `$` skips entries. | docs/clients.md:111-112 | 0241b35 (`$`) |
| X16 | node-redis with follower reads waits without limit for a dead replica if it read the map in the first 3 s. **Flag:** it hung in a run, and the change only shortened the window from 6 s (journal/follower-reads.md:39). | docs/clients.md:100 | 828d487 |
| X17 | Most clients wait over 10 s for a paused leader by default. node-redis never leaves one in a cluster of one shard (B11). | docs/clients.md:80-87 | e98cd35 (node-redis) |
| X18 | redis-py keeps failing some commands after one node dies, and phpredis needs a new object after an exception. valkey-go can report `EXEC without MULTI`. | docs/clients.md:71-75, docs/clients.md:108 | 038e60a, d455bb4 |
| X19 | A `MOVED` may name the node that sent it (B1). A later check met it again and kept it (journal/directed-fault-check.md:67). | docs/clients.md:18 | df9bead |
| X20 | A long command delays the other keys of its tag. Ranks and ranges stay slow for minutes after a scattered load (B6). | docs/clients.md:135-136 | 301c761, 63f484a |
| X21 | The memory limit is soft: arguments of many megabytes, or a budget below 256 MiB, can exceed it. | docs/design/storage.md:139, docs/sizing.md:19 | bcea69d |
| X22 | A group with one survivor waits forever. `force-recovery` loses acknowledged writes, which may include a change of ownership (B7, B12). | docs/recovery.md:45, docs/design/replication.md:156 | 36939a8, 2e8a1f0 |
| X23 | `force-recovery` gives an intact majority only 3 s to elect a leader. **Flag:** the wait was added after a run discarded two intact replicas. Its test has failed once since, and 6f8b9cf records that as not fixed (journal/flaky-tests.md:22, journal/flaky-tests.md:102). | docs/design/replication.md:155 | 6678f2a |
| X24 | After a forced recovery, two old replicas that are cut off can serve old data and accept writes that are later discarded. Two survivors that are both forced do not fence each other (B5, B7, B8). | docs/design/replication.md:169-174, docs/recovery.md:47 | 2e8a1f0 |
| X25 | While a member rejoins, the group has two voters, and a second lost disk needs `force-recovery`. **Flag:** added after 17 of 12,000 simulated schedules stopped for good, mostly in that state (journal/raft-core.md:77). The journal adds that a mere kill then stops the shard too (journal/failover-of-clients.md:57). | docs/design/replication.md:193 | e2d11c7 |
| X26 | A cleanly stopped replica needs its one witness to start, so a running majority can wait for the third replica or for `trust-disks`, as after a power failure. That command loses writes if a disk was restored. | CHANGELOG.md:14, docs/recovery.md:31-38 | 3b291f3 |
| X27 | A virtual machine that is restored with its memory defeats the detection of an old disk (B7). | docs/recovery.md:41, docs/design/replication.md:92 | 36939a8 |
| X28 | Some disk faults end the process. Data that is unreadable on all three replicas needs a backup. | docs/design/replication.md:115, docs/design/replication.md:142 | e7f13a9 |
| X29 | Empty nodes that start before `recover-controllers` form a new cluster. Settings and drain marks are lost. | docs/recovery.md:71-72 | 9999c27 |
| X30 | Slots of a backup can be from different instants. `--trust-base` inherits damage. An interrupted restore can leave slots fenced. | docs/backup.md:48, docs/backup.md:61, docs/backup.md:95 | 0555e87, 71a8786, 173df0f |
| X31 | `import release` loses writes. Imported transactions across slots are split, and files without a checksum are checked only for structure. Delivery times and counts of streams may be outdated. | docs/import.md:72, docs/import.md:81, docs/import.md:99, docs/import.md:37 | 8113fff, bf9f31b, c6ee2fa |
| X32 | `DUMP` and two export formats can write a stream entry that crashes Valkey 9.0 and Redis 7. **Flag:** only `portable` was made to refuse it. | docs/import.md:119-120 | 0241b35 |
| X33 | A `ONCE` token that another server has saved stays a string, and retries fail with `WRONGTYPE`. | docs/import.md:128 | f0e1282 |
| X34 | During an upgrade, a migration to a shard that has not switched fails after 30 s. Earlier releases could silently delete slots from a replica. | CHANGELOG.md:10, CHANGELOG.md:26-34 | 3da1de5 |
| X35 | `status` may be seconds old, a crash event can be 6 s late, and events can be missing. | docs/operations.md:146, docs/operations.md:173 | 342b275 |
| X36 | There is no revocation list, every certificate holder is a cluster member, and unauthenticated connections count toward the limit. | docs/security.md:90-105 | 023af97 |
| X37 | Not tested: shards above 14.6 GB (the brief needs 50 GB), the container image, and lost directory entries. Neither random checker covers divergence or the routing storm. | docs/sizing.md:12, docs/operations.md:222, docs/design/chaos.md:39, docs/design/verification.md:43 | 9999c27, 19a4453, c6c46b7, f2983f2 |

Known to the journal, but stated in no document: writes of nearly 10 s on other slots after an overloaded leader lost power, starts of up to
22 s without a log line, and one unexplained `ERR` reply under faults (journal/promise-check-of-scheduler.md:79-83). The README's warning of write
delays near capacity was 13 s at 849426b and 0.9 s at a922dbc, and b48448d removed it.

### Contradictions

| ID | One statement | The other |
| --- | --- | --- |
| D1 | `force-recovery` refuses if the group can still elect a leader (docs/recovery.md:57). | Only if the election ends within 3 s (docs/design/replication.md:155). |
| D2 | A script loaded during a cutover may stay on the source (docs/clients.md:114). | Loads wait for the hold, scripts travel with migrations, and `NOSCRIPT` is an undocumented error (docs/design/migration.md:33, docs/scripting.md:47, docs/design/verification.md:40). |
| D3 | redis-py works with default options (docs/clients.md:44-53). | It needs settings (README.md:6, docs/from-valkey.md:24). |
| D4 | Any request waits at most 450 ms (docs/design/migration.md:149, docs/clients.md:17, docs/clients.md:90). | A follower without a leader holds a read for about 1 s (docs/design/clients.md:39). |
| D5 | A group works while two of three members run (docs/recovery.md:3). | Two may wait for the third after a power failure or a stop, and a rejoining member leaves two voters (docs/recovery.md:31, CHANGELOG.md:15, docs/design/replication.md:193). |
| D6 | After all three replicas have stopped, all three must start (CHANGELOG.md:15). | The two with the lowest addresses can restart without the third (docs/design/replication.md:101). |
| D7 | `--memory` bounds the node, and only a very small one exceeds it (docs/design/storage.md:125, docs/sizing.md:19). | Arguments of many megabytes can exceed it too (docs/design/storage.md:139). |
| D8 | One transaction may write 64 MB (README.md:60, docs/guarantees.md:10). | It needs 20 to 33 times that, which exceeds the default `--memory` of 1 GiB (docs/sizing.md:19-25). |
| D9 | Transfers run at no less than 32 MiB/s, and the objective is 35 ms (docs/moving-slots.md:26). | An overloaded slot moves at 30 MB/s (docs/performance.md:67), and transfers may accept four times the objective (docs/design/migration.md:87). |
| D10 | The command page lists every difference from Valkey (docs/commands.md:4). | It omits those of geo searches, `XGROUP DELCONSUMER` and `WATCH` on stream groups (docs/design/data-types.md:65-67, docs/design/data-types.md:90-91). |
| D11 | `TRYAGAIN` is never sent (docs/clients.md:17). | `IMPORTSLOT APPLY` has that reply (internal/redis/command/import_slot.go:154). |
| D12 | The default disk reserve is a tenth of the disk, at most 2 GiB (internal/cli/node.go:38). | It is at most 3.5 GiB, or 5% of a larger store, and the flag can only raise it (docs/sizing.md:34). |
| D13 | Every `slotkv` command except `status`, `migrations`, `ok-to-stop` and `import files` needs `operator` (docs/security.md:49-51). | `ok-to-stop --reserve` needs it too (docs/operations.md:145). |
| D14 | A script or long command delays only its own tags (docs/scripting.md:70). | Beyond 16 tags it locks the whole slot (docs/design/architecture.md:73). |
| D15 | A command above 80 MiB leaves the connection usable (docs/clients.md:124). | A command too large to buffer closes it (docs/clients.md:125). |
