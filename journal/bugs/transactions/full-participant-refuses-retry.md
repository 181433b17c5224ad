# The retry of a committed trade got OOM from a participant

**Found by** an independent test with one full shard. A part that only read or watched was refused there too.

**Cause.** After a refusal the router did not check the token. Every `Prepare` counted as a write that adds data.

**Fix.** A stored reply also precedes a refusal. A part without write commands runs on a full disk.

**Test.** `TestFullDiskOfAParticipantRefusesOnlyItsWrites` in `internal/router`.
