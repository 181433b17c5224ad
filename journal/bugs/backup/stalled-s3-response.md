# An S3 response that stalled in its body was not retried

**Found by** an independent test of the fix for [slow gateways](slow-s3-gateway.md), which had caused it.

**How it showed.** One connection stalled. The restore failed after 62 s with its slots deleted and fenced.

**Cause.** The early timeout covered only the connection and the headers.

**Fix.** It covers silence in the body too.

**Test.** `TestReadRetriesAResponseThatStallsInItsBody`.
