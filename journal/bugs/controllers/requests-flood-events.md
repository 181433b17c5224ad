# A restore or a retried command flooded the list of events

**Found by** a developer, in the events after a restore and a benchmark.

**How it showed.** A restore made one event for each step, shard and 2,048 slots, and a retried command one for each attempt. The list holds 5,000 events.

**Cause.** Each request had its own ID.

**Fix.** A node derives the ID of a failed request, a step of a restore or a stop reservation from its user, text and minute. Its log still has every request.

**Test.** `TestRepeatedRequestsShareAnEvent`.
