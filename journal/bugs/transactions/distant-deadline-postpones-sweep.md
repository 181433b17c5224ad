# One distant deadline kept all results of its slot for up to an hour

**Found by** a review of `REQUEST`, and shown by its test.

**Cause.** A request scheduled a sweep only if it raised the slot's bound on deadlines, and for the time of that bound. After a client with a long timeout or a fast clock had used an idle slot, the requests of other clients scheduled none.

**Fix.** The first sweep is due within 150 s, and schedules the next.

**Test.** `TestDistantDeadlineDoesNotPostponeTheSweep` in `internal/redis/command`.
