# One corrupt key stopped its whole shard

**Found by** an independent test of the request path, as the consequence of [a corrupt copy](../transactions/refused-transaction-corrupts-copy.md).

**Cause.** Only a command's handler contained a panic. The sweeper, the collection of garbage at a commit, the visits of `SCAN` and the later parts of a streamed reply did not. Each new leader's sweeper met the same key.

**Fix.** All of them run under one `panicGuard`. A corrupt page or record gives an error that names the key, or the command's keys. The sweeper skips the key until its next pass, and a streamed reply ends its connection.
`DEL` also removes a record that cannot be decoded. `slotkv verify` names corrupt keys: each page of a tree has one reference, so the hashes of pages and references cancel out in one pass.
A panic below a frame of the store, the shard or the server stays fatal, because those may hold shared locks. None of them decodes a value.

**Cost.** `slotkv verify` reads the tree pages of large sorted sets and streams twice.

**Test.** `TestMissingPagesFailOnlyTheirKey`, `TestMalformedRecordFailsOnlyItsKey`, `TestMissingPageEndsAStreamedReplyWithAnError` and `TestKeyCheckFindsEachKindOfMissingPage`.
