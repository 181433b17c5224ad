# A new subscriber received an old message, and then a gap

**Found by** the simulation.

**Cause.** A publisher broadcasts its message after the commit. One was descheduled through two changes of leader, so its message reached a subscriber of the later term, which never got those of the term in between.

**Fix.** A node broadcasts all confirmed messages before it adds a subscriber or a feed.

**Test.** `TestNewSubscriberGetsNoMessageThatWasConfirmedEarlier` in `internal/server`.

**A second form.** In 1 of 6,200 later schedules the publisher paused after its effects had joined a batch, but before it queued its message, which then followed a newer one.
A node now drops a message once it has begun a later leader term. `TestMessageOfAnEarlierLeaderTermReachesNoLaterSubscriber` fails without that.
