# Large writes or reads that exceed their link nearly all time out (partly fixed)

**Found by** an independent test of clients. On 100 Mbit/s, 150 clients wrote 500 KB each: 15 to 29 writes succeeded in 20 s, of 500 that the link carries. Of 125 possible reads of 2 MB, 40 clients got 22 to 41. Release 0.5.0 served most, but after more than 2 s.

**Cause.** The wait behind other transfers no longer extends a deadline. Uploads shared the link equally, so all reached it unfinished. Reads went oldest first, so each began with the least time left.

**Tried and undone** (7d3e6e89, c0d3f9d1). Both followed one `SendOrder`. Three quarters of the chunks go to one transfer after another: the shortest, and of equal ones the oldest, or the newest from an abort until none waits. The rest is shared equally, and does not change that order, or it would promote the transfers that have waited longest. Deadlines are unchanged. The finder's scripts had 396 writes and 67 reads.

Starting the newest at all times starved the oldest on a link that was full but sufficient: 30 writers of 500 KB had 388 successes and 225 errors, instead of 504 and none. Ranking by the exact size starved the writers of longer keys in the same way, so sizes are rounded to powers of two. Keeping the newest first for 128 turns without a waiter gained nothing consistent.

An independent test of that change showed that it was worse. A write of 1.4 MB beside ten writers of 300 KB applied twice, which takes [3.1 MB without it](shared-upload-extends-deadline.md).
On a link that was sufficient, one writer of 1.5 MB never succeeded, and its aborts failed a third of the other writes.

**Fix of the writes.** [Only an upload that would miss its deadline](shared-upload-extends-deadline.md) changes the order, so a sufficient link is shared as before. The finder's script has about 500 writes.

**What remains.** The reads. On an overloaded link, the larger writes fail first.

**Test.** `TestUploadsThatExceedTheirLinkDoNotAllTimeOut`, and the known bug `concurrent_large_reads_starve_each_other`.
