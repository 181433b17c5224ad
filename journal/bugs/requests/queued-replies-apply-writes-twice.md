# A queue of large replies made clients resend their writes

**Found by** an independent test of clients. 30 redis-py clients with a timeout of 2 s incremented a counter and read 2 MB in one transaction, on a link of 200 Mbit/s. Some increments applied twice.

**Cause.** The wait behind other replies counted as a write's own transfer and extended its deadline, while the router sent nothing before it had the whole reply.

**Tried without success.** From 150 ms before the deadline, the router forwarded the reply as it arrived, so that a timeout of each socket read did not expire. A second independent test showed two faults:

- With 300 replies of 300 KB, the first chunk itself came too late: 38 to 131 transactions applied twice, against 82 to 94 in 0.5.0.
- If the leader stopped meanwhile, the router could only close the connection, and redis-py with default options resent: about 210 of 260 applied twice, against none in 0.5.0.

That was undone. `UNKNOWNOUTCOME` at the deadline was not built, because it [loses the results of `GETDEL`](fence-discards-arriving-reply.md). After the commit, no answer is both timely and whole.

**Fix.** The node decides before the commit, when it knows the reply's size. A write whose reply does not fit the stream's `replyWindow` is rolled back, waits for room, and is refused after half of its timeout.
A check before the run would have delayed small writes, and missed those that run at the same time. Reads are sent one after another, so they delay no write, and the router refuses those that miss their deadline.
With equal shares for streamed reads, and 250 ms more for each chunk, 31 of 50 plain pipelines of `INCR` and a `GET` of 2 MB were still resent.

The window first counted only replies of several frames. Of 1,500 `GETDEL` of 60 KB, 750 then still lost their value to `UNKNOWNOUTCOME`, as before.

**Cost.** Such a burst gets `UNAVAILABLE` even if its clients have no timeout: 85 of the 300 transactions succeed. A write that waits runs twice.

**What remains.** Only [slow streams share a window](routers-multiply-reply-window.md), and only a stream's own [follows its link](reply-window-ignores-slow-link.md). A reply can still be late if the link slows down after the commit, if over about a dozen routers whose replies have been fast fill their windows at once on 200 Mbit/s,
or behind a flood of replies of one frame that the window does not count: those of reads, and those below 8 KiB. Blocked pops, and commands that have run for 250 ms, are exempt.

**Test.** `internal/server/shard_stream_replies_test.go`, `TestReadBehindOtherRepliesEndsAtItsDeadline`. `TestLateReplyOfAWriteIsReceivedWhole` keeps the first attempt out.
The expected failures are `reply_is_late_after_link_slows` and `many_routers_delay_large_replies`.
