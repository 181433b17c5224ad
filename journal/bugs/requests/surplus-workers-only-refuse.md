# While refusals were due, the scheduler added workers without a limit, and none ran a request

**Found** when the fix for [refusals that starve other requests](refusals-starve-other-requests.md) worked in the queue's simulation but not on real processes.

**Cause.** A timer wakes a worker beyond the limit every 5 ms, so that requests are refused while the disk stalls all others. Above the limit, every worker only refuses, and one left only
when no refusal was due. Under continuous refusals none left.

**Fix.** Above the limit, a worker leaves as soon as another has taken a request or has been woken. While the disk stalls all others, one worker therefore sends the refusals.

**Test.** `TestRequestsRunAgainAfterAStallWhileRefusalsContinue`.
