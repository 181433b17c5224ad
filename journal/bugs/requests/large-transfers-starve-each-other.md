# Large writes or reads that exceeded their link nearly all timed out

**Found by** an independent test of clients. On 100 Mbit/s, 150 clients wrote 500 KB each: 15 to 29 writes succeeded in 20 s, of 500 that the link carries. Of 125 possible reads of 2 MB, 40 clients got 22 to 41. Release 0.5.0 served most, but after more than 2 s.

**Cause.** The wait behind other transfers no longer extends a deadline. Uploads shared the link equally, so all reached it unfinished. Reads went oldest first, so each began with the least time left.

**Fix.** Both follow one `SendOrder`. Three quarters of the chunks go to one transfer after another: the shortest, and of equal ones the newest. The rest is shared equally, and does not change that order, or it would promote the transfers that have waited longest. Deadlines are unchanged. The finder's scripts had 397 writes and 84 reads.

**Cost.** While shorter uploads fill the link, a long one has a quarter of its former share.

**What remains.** The shared quarter is mostly wasted during an overload, and the excess is refused only at its deadline.

**Test.** `TestUploadsThatExceedTheLinkDoNotAllTimeOut`, `TestNewReadPassesTheQueuedOnesThatHaveLessTimeLeft` and `TestOverloadedLinkCompletesMostOfWhatItSends`.
