# A queue of large replies made clients resend their writes

**Found by** an independent test of clients. 30 redis-py clients with a timeout of 2 s incremented a counter and read 2 MB in one transaction, on a link of 200 Mbit/s. Some increments applied twice.

**Cause.** The wait behind other replies counted as a write's own transfer and extended its deadline, while the router sent nothing before it had the whole reply.

**Tried without success.** From 150 ms before the deadline, the router forwarded the reply as it arrived, so that a timeout of each socket read did not expire. A second independent test showed two faults:

- With 300 replies of 300 KB, the first chunk itself came too late: 38 to 131 transactions applied twice, against 82 to 94 in 0.5.0.
- If the leader stopped meanwhile, the router could only close the connection, and redis-py with default options resent: about 210 of 260 applied twice, against none in 0.5.0.

That was undone. **The bug is open.** Left to try: a node refuses requests by its unsent replies, and sends replies one after another; or the router resumes a forwarded reply from the stored result.

**Test.** `TestLateReplyOfAWriteIsReceivedWhole` keeps the attempt out. `queued_medium_replies_apply_writes_twice.py` and `queued_replies_end_after_timeout.py` show the bug.
