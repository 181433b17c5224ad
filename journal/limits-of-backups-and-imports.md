# Limits of backups and imports that no change removes

Each follows from two situations that the program cannot tell apart, or from two promises that exclude each other.

| Limit | Counterexample | What the product does |
| --- | --- | --- |
| `--trust-base` inherits damage. | Two bases differ in one byte of a pack and have the same lengths. Only a read of that byte separates them, and the flag means no such read. | The default reads and replaces the data. `backup check` and every restore refuse the damaged backup. |
| A restore follows most clocks if they are wrong by under 5 s, or since all replicas started. | In one run all clocks are right. In another all are ahead by the same amount from their start, and everything happens that much earlier. Every process sees the same readings and messages, but a time names different states. | Timestamps follow most clocks, and a restore is still a state that the cluster had. |
| A live import misses a script. | Two paused sources each cache one script that no client has used since the import began. Their snapshots, streams and `INFO` can be equal, and no command lists digests. | `--finish` reports how many it missed. A client gets `NOSCRIPT`, as after a failover of the source. |
| `import release` cannot name the source's last writes. | One source dies idle after its last answer. Another first acknowledges a write that it never sends. The importer has received the same bytes. | It needs `--accept-data-loss`, and names every shard with the time of that answer. |
| Keys expire after a failed `--finish`. | The real expiry times must be set before the slots open, and a crash can fall between the two. | No client sees the result unchecked: the slots stay fenced, following again takes new snapshots, `--finish` compares every key, and a release reports it. |
| An interrupted restore leaves its slots fenced. | After its first deletion, a slot has neither its old keys nor all new ones. A read or a backup of it would return a state that never existed. Keeping the old keys would need space for both, and refuse the restore of a half-full disk. | A failure before the deletion removes the fences. Later, `status`, `verify` and `backup` fail until the restore is repeated. |
| Separate quotas on one file system count as shared space. | Two directories report the same file system and the same free bytes, with equal quotas or with none. | The restore is refused before any change, and `--slots` restores one shard at a time. |
| An outage of the archive leaves a gap. | A full disk must either discard the log that the archive lacks, or refuse writes. After `force-recovery` that log is lost. | The gap is counted, and its times are refused. |

The nodes can see a step of most clocks by under 5 s, but not whether the clocks were right before it or after it. After a step back they show some times twice, and a restore returns the state at the first.
Refusing every time that such a step puts in doubt would refuse all since the previous step, at each correction by a time service.

These expected failures in `test/knownbugs` show rows of the table: `import_misses_unused_script`, `release_does_not_name_last_writes`, `keys_expire_after_failed_finish`,
`long_archive_outage_leaves_gap` and `forced_recovery_leaves_archive_gap`. The last has its gap although the survivor was the leader, and had all entries.
