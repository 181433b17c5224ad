# The reply window admitted over 2 s of replies on a slow link

**Found by** an independent test of clients. Eight redis-py clients with a timeout of 2 s ran a purchase that returns 1 MB, over a link of 20 Mbit/s. 8 of 79 and 12 of 80 applied twice, against 36 of 61 in 0.5.0.

**Cause.** The window never fell below 2 MiB. Three such replies shared the link for 1.2 s, after a wait for the window of up to 0.9 s.

**Fix.** A reply that takes over 200 ms measures the link. The stream's window then holds one reply, or what the link sends in 600 ms. The finder's script had no duplicate in 77 writes.

At first any fast reply ended that limit. A second independent test added replies of 10 KB, which pass the long ones, and had duplicates in 8 of 8 runs. Only a fast reply of at least half the size ends it now.
A third test showed that after 10 s any short reply still ended it: replies of 1 MB on a link of 10 Mbit/s then took 2.6 s. Such a reply now exempts only short ones. The finder's script had no reply after 1.7 s in three runs.

**What remains.** The window that a node's streams share keeps its size, because one paused router would otherwise reduce it for all. So several routers can still overfill a link below about 30 Mbit/s.

A fourth test had replies of 490 KB on a link of 7 Mbit/s, after one of 1 MB and a pause. They were exempt as short ones, and took up to 3.8 s. Exempting only replies of about the fast one's size changed nothing in three runs, and was undone.
Probably the first such reply fits the socket's send buffer, and so counts as fast itself. That was not verified. The expected failure is `half_size_replies_escape_limit_of_slow_link`.

**Test.** `TestSlowLinkReducesTheReplyWindow` and `TestShortReplyEndsTheLimitOfASlowLinkOnlyForShortReplies`.
