# phpredis read a refused pop as an empty list, and a refused SETNX as an existing key (partly fixed)

**Found by** the developer who fixed [the same for reads](phpredis-reads-refusal-as-missing-key.md).

**Cause.** It returns false for an error, which is also a result of these writes.

**Fix.** The refusal of a write that can return false gets the prefix `CLUSTERDOWN` too, for which phpredis throws.
Other writes keep their codes: false means only failure there, and a node cannot tell phpredis from a plain client that compares codes.
`UNKNOWNOUTCOME` gets no prefix, because other clients would resend a write that may have run.

**Tried, and not kept.** `CLUSTERDOWN: UNKNOWNOUTCOME`, [with a colon](phpredis-returns-false-for-refused-write.md), made phpredis throw.
But by their source, libvalkey and hiredis-cluster compare the same 11 bytes and then resend the command, which would apply a write twice. Closing the connection was not built, because most unnamed clients resend after that.

**Test.** `TestOnlySingleCommandsOfUnnamedClientsGetClusterDown` in `internal/server`. `phpredis_reads_unknown_outcome_as_result` in `test/knownbugs` shows the remainder.

**Later.** A user can declare the library phpredis, and its `UNKNOWNOUTCOME` then gets the prefix (`TestUnknownOutcomeThrowsForAUserOfPHPRedis`).
