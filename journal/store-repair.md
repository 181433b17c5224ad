# Repair of a damaged store

## Problem

Directed tests of e6dd6b0 showed four faults.

- One flipped bit in the MANIFEST of a rebuilt replica made it serve overwritten and deleted values. Pebble takes a damaged record
  for the end of the file, and a restore is two ingestions.
- A replica gave up its log and its vote together with its store. So one unread bit on the leader turned a disk replacement into an
  outage that needed `force-recovery`, and `verify` caused one if two replicas had a bad block.
- The same happened to a follower whose imported tables the peers had deleted. If it won the election first, it waited forever.
- A lasting `EIO` and a damaged footer ended the process at every start, and nothing read cold tables.

Options without figures were compared by reasoning and not built.

## A lost suffix of the MANIFEST

The log replays every lost checkpoint and import; a test now cuts the MANIFEST after each record to show that. Only a restore cannot be replayed.

| Option | Result |
| --- | --- |
| Check the MANIFEST's checksums before Pebble does | It cannot tell a torn or cut tail from a damaged one. |
| A "deltas pending" flag in the first ingestion | It misses the loss of both ingestions. The earlier state may belong to the history that a forced recovery has discarded. |
| A file with Pebble's sequence number | A compaction can record that number before the ingestion is in the MANIFEST. |
| A random ID in the second ingestion and in a marker file (chosen, 0014cb5) | It detects both losses, and an older binary ignores it. |

The deltas are now linked before Pebble consumes them, and their directory is renamed before its removal. Otherwise a crash could leave
some of them, which the next start would take for all. A store that 0.2.0 has restored has no marker. Its first start writes a new MANIFEST, so
only damage before that start goes unnoticed.

## Keeping the vote

| Option | Result |
| --- | --- |
| Ask the peers before discarding the log | While the answer is no, the replica must run without a store anyway. |
| Keep applying to the damaged store | Compactions fail on the bad table forever, and every read path would need an error result. |
| A replica without a store pulls a snapshot from any follower | It needs a second snapshot protocol. If that replica has the longest log, the shard waits for the whole transfer. |
| A log-only replica that may lead and hand over (chosen, 1e3b4f3) | The leader's snapshot is the only one. The shard serves as soon as a replica with a store has the log. |

A log-only replica must apply membership entries, and as the leader it must propose them: the only store may be a learner's. Its request for a
snapshot is a bit in the heartbeat response. An older leader ignores it, so a group below cluster version 0.3.0 still discards the log.

The core's simulation loses stores on up to all voters but one: 10,000 schedules had 1,256 log-only leaders, 19,333 repairs and 2,384 salvages, and no
violation. Five mutants cover the new guards. Adding the fault to the existing list changed every seed and broke a pinned one, so it has its own test.

The node re-executes itself instead of exiting (e7f13a9), because with one replica down the shard would otherwise wait for a supervisor.
That was 30 ms in a test. Followers also keep staged tables while a running peer fetches, which usually saves the snapshot.

## No intact store

Two bad blocks and one new disk leave no replica that can send a snapshot, although no key is lost. An `EIO` that hits all replicas for a moment does too.

| Option | Result |
| --- | --- |
| Return to the damaged store | The node crashes at each read of that block, and can never fill a new replica. |
| Copy the file from a peer | Replicas have different files. |
| Excise the bad range and ingest a peer's | The excise reads the damaged table, which also stays as a backing file. |
| Copy all readable keys, and take the rest from peers (chosen) | It reuses the restore of a snapshot, and costs a copy of the store. |

The stores stop at different indexes. The one with the lowest index takes ranges from later ones, and its replay makes the result exact, because effects are
blind writes. No client can see the inexact state, but a backup's marker could, so a key in the state suppresses markers until then.

With 400 MB, two bad blocks on each of two replicas and an empty third, the salvage took 2.1 s and fetched 0.5 MB, and `verify` passed 8.4 s after the start
(one run on a busy machine). All 100,000 values were right.

A salvage fails if the checkpoint record or the MANIFEST is damaged, or the ownership records of the earliest store are: those cannot come from a later index.
In the cluster simulation, 500 schedules with bit flips on two replicas of each shard gave no wrong answer. Three stalled, each after the only intact store was
killed for good and one MANIFEST was unusable. With 5 to 20 flips on all replicas of stores of a few blocks, 7 of the first schedules stalled before the run was ended: the same range, or those records, were damaged.

## Detection

The footer of a table has no checksum. One flipped bit turns format 4 into 5, and Pebble panics, also in its own goroutines. So the file system wrapper checks
each table at its first open. A test flips all 424 bits of a footer.

A read error of a table counts as damage at once, because the salvage undoes a false alarm. An unreadable log has no such way back, so it is set aside only while
another replica leads.

The scrubber reads with direct I/O, since the page cache would hide the device's damage and lose the clients' blocks. An idle node with it read 1.03 MB/s and used
0.65% of a core (one run of 20 s). Its finding does not restart the node until the others can serve alone: the block may never be read, and an outage would be worse.
The first test of it failed because the warming of followers read the block before the scrubber did.
