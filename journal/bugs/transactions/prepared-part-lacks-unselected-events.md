# The feed omitted writes of a part that was prepared before `archive start`

**Found by** a tester of channels and users, on real processes.

| Situation | Cause | Fix | Test |
| --- | --- | --- | --- |
| With the flags `Eg`, the feed showed a participant's `expire`, and neither of its two `set` | The part held only the events that the flags selected, and its record counted as complete | A step that records any event records all | `TestPreparedPartRecordsTheEventsThatLaterReadersSelect`, in which the later reader is a subscriber |
