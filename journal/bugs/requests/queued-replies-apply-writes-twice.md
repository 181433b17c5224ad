# A queue of large replies made clients resend their writes

**Found by** an independent test of clients. 30 redis-py clients with a timeout of 2 s incremented a counter and read 2 MB in one transaction, on a link of 200 Mbit/s. Some increments applied twice.

**Cause.** The wait behind other replies counted as a write's own transfer and extended its deadline, while the router sent nothing before it had the whole reply.

**Fix.** That wait no longer counts. From 150 ms before the deadline, the router forwards the reply as it arrives, so a timeout of each socket read does not expire. A timeout for the whole reply still does: that needs a node to refuse requests by its unsent replies, whose sizes and link rate it does not know before a burst has run.

**Cost.** If the node fails after the router has begun to forward, the connection closes, and a client may resend. Such a reply is charged 1 MiB more.

**Test.** `TestReplyBehindOtherRepliesIsStreamedFromTheDeadline`.
