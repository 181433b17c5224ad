# Two long replies got the writes of other clients refused on a healthy link

**Found by** an independent test of the [window for replies](queued-replies-apply-writes-twice.md), which had caused it. 9 of 41 transactions with a reply of 10 KB failed.

**Cause.** A streamed reply held the whole window until its last chunk, although the chunks of replies alternate.

**Fix.** The two replies that always fit are counted apart for those that fill the window and for shorter ones. Admitting any number of short ones was rejected, because they could make a long one late.

**Cost.** A long reply can share its link with two more. A third long one is still refused.

**Test.** `TestLongRepliesOfWritesRefuseNoShortOne`.
