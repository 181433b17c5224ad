# A transaction that appended 400 KB exceeded the limit of 64 MB

Each `APPEND` of 10 bytes rewrote a chunk of up to 4 KiB, and the limit counted every rewrite although only the last one commits.

**Kind.** The same held for any record that a transaction, a script or one `BITFIELD` rewrites, such as a packed collection or a page of a sorted set, and for the memory budget.

**Fix.** Between commands and between the operations of `BITFIELD`, a transaction drops its replaced writes whenever its effects have doubled, from 1 MiB on.
Overwriting in place was rejected, because earlier reads refer to the old bytes and a rollback needs them. One that keeps rewriting may be refused from 63 MB on, which bounds the copying.
`BITFIELD` drops only its own writes, and has its own threshold. With a shared one it suppressed the compaction between commands, and 16,301 of them exceeded the limit.

**Test.** `TestOverwrittenWritesDoNotCountTowardsTheSizeLimit` and `TestRepeatedBitFieldCommandsDoNotExceedTheSizeLimit`.
