# With ioredis's `scaleReads`, a pipeline that wrote and read one key failed without any fault (open)

**Found by** a review of the tests that changed after 0.4.0, in which `GET`, `INCR`, `GET` worked.

**Cause.** [The forwarding of such pipelines was deleted](../../rules-for-single-libraries.md). The follower redirected the write, and refused the read that could have overtaken it.

**Attempt, undone.** In 48dd89f5 a follower forwarded the writes of such a pipeline one by one. An independent test then lost packets between the follower and its leader for 2 s.
A write that had timed out arrived later, and reverted the acknowledged writes behind it in 5 of 5 trials. A pipeline also kept failing after any earlier redirect. A safe version needs the leader to fence an abandoned call, as it does for a router.

**Test.** The known bug `transaction_in_mixed_pipeline_fails`.
