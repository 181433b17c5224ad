# Large writes or reads that exceeded their link nearly all timed out

**Found by** an independent test of clients. On 100 Mbit/s, 150 clients wrote 500 KB each: 15 to 29 writes succeeded in 20 s, of 500 that the link carries. Of 125 possible reads of 2 MB, 40 clients got 22 to 41. Release 0.5.0 served most, but after more than 2 s.

**Cause.** The wait behind other transfers no longer extends a deadline. Uploads shared the link equally, so all reached it unfinished. Reads went oldest first, so each began with the least time left.

**Fix.** Both follow one `SendOrder`. Three quarters of the chunks go to one transfer after another: the shortest, and of equal ones the oldest, or the newest from an abort until none waits. The rest is shared equally, and does not change that order, or it would promote the transfers that have waited longest. Deadlines are unchanged. The finder's scripts had 396 writes and 67 reads.

**Tried.** Starting the newest at all times starved the oldest on a link that was full but sufficient: 30 writers of 500 KB had 388 successes and 225 errors, instead of 504 and none. Ranking by the exact size starved the writers of longer keys in the same way, so sizes are rounded to powers of two. Keeping the newest first for 128 turns without a waiter gained nothing consistent.

**Cost.** While shorter uploads fill the link, a long one has a quarter of its former share.

**What remains.** The shared quarter is mostly wasted during an overload, and the excess is refused only at its deadline. Twenty readers of 3 MB got 33 of 83 possible replies (19 before), and 61 with the newest always first.

**Test.** `TestUploadsThatExceedTheLinkDoNotAllTimeOut`, `TestNewReadPassesTheQueuedOnesAfterACancellation` and `TestOverloadedLinkCompletesMostOfWhatItSends`.
