# An export and import let `EXPIRE` shorten a `ONCE` token with a deadline

**Found by** an independent test of the operator's tools. After `export live` and `import files`, `EXPIRE token 1` returned 1, and a retry before the deadline applied again. `DUMP` and `RESTORE` did the same.

**Cause.** The RDB encoding of a token held only its payload, so every restored token had the lifetime of a client's expiry.

**Fix.** The dumped payload has a flag in its protocol byte, which `RESTORE` turns back into the lifetime. It does so only with a TTL, because an independent test found that a token restored without one refused every `EXPIRE`.

**Cost.** Release 0.5.0 reads a flagged token of a RESP3 client as one of RESP2, so a retry gets a double or a map in the type of the other protocol version. So only a cluster or backup of version 6 sets the flag.

**What remains.** A token that another server has rewritten is a string, on which `EXPIRE` acts as usual. By the code, a flagged payload that a client restores on the source of a live import keeps its deferred expiry, because the release cannot lower it.

**Tests.** `TestRestoredTokenKeepsItsKindOfLifetime` and `TestExportMarksATokenWithADeadline`.
