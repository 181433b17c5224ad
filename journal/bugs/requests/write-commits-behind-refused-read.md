# A write could commit behind a refused read of its pipeline

**Found by** a comparison of the design pages with the promise that no command passes a refused one.

**Cause.** A read and a later write shared a log entry whose outcome was unknown. The read has no effects, so it counted as not executed and got `UNAVAILABLE`.
That code invites a retry, and with `GET`, `DEL` the retry returns null as if the key had never existed.

**Fix.** The read gets `UNKNOWNOUTCOME`, like the write. That is its true state: it ran first, and no quorum has confirmed its reply.
Holding each write until the earlier reads are confirmed would also keep the value, but costs a round trip for each change from a read to a write.

**Cost.** None. As after a lost connection, the value is lost if the write has committed.

**Test.** `TestReadIsNotRefusedIfALaterWriteOfItsPipelineMayCommit`.
