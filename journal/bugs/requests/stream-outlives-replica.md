# A streamed reply outlived its replica

**Found by** an independent test of the limits. After `replica replace` during an `LRANGE` of 100 MB, the node reported corruption, or exited when it got its next replica.

**Cause.** The reply kept the store open while its files were deleted.

**Fix.** Closing a replica disconnects the clients of streamed replies, and waits for that.

**Test.** `TestCloseStreamsDisconnectsOnlyStreamingClients` in `internal/server`.
