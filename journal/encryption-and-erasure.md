# Backups use the age format, and each replica erases deleted values in periodic passes

## Encryption

| Option | Assessment |
| --- | --- |
| The bucket's own encryption | It does not cover directories, or a reader of the bucket. |
| Only a public key on the nodes | They read the archive to plan bases and to restore, so they need the private key. They hold the plain data anyway. |
| AES-GCM in chunks of our own | It saves the three extra requests of an object's first ranged read, and would be a new cryptographic format. |
| age, with `DecryptReaderAt` | Chosen. On a loaded machine, `BenchmarkEncryption` wrote 262 MB/s on one goroutine (574 without), and read ranges of 1 MiB at 391 MB/s (1,834). |

## Erasure

A deleted e-mail address was still in all three Raft logs after 8 minutes, and nothing bounded that time. Only the chosen option was measured.

| Option | Assessment |
| --- | --- |
| A key for each player, which is destroyed | Every read would decrypt, and the store of keys needs erasure itself. |
| `erase --tag`, which compacts one range | Overwritten and expired values have no such command, and the log must be dropped whole anyway. |
| Zeroing each recycled log file | It doubles the log's writes all the time. |
| A pass over the log and the store | Chosen. Three replicas of 410 MB on one disk took 33 to 35 s, of which 9 s were the log's grace period. A writer's 99th percentile was 5.5 to 8.3 ms meanwhile, and 4.5 to 11.2 ms otherwise. For 50 GB that extrapolates to 50 minutes, or 0.8% of the time; no such shard was run. |

Compacting everything was not enough. Pebble never rewrites a table of the last level by itself, so the file of a partly excised table kept migrated slots.
The pass ingests that table's first key again with its current value, which forces the rewrite. Likewise a truncated log kept its entries in recycled files, and behind the end of the segments that reuse them.
