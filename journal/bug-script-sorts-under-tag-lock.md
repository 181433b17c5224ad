# An ordered read in a script blocks its hash tag while it sorts (open)

**Found by** an independent check of [the same fix for commands](bug-expired-fields-block-tag.md).

**Symptom.** A script read one page of `HSCAN` from 1.5 million new fields. An `INCR` of another key of the tag took 1.3 s, and 0.1 s without the script around the `HSCAN`.

**Cause.** The first ordered read sorts the value's unflushed records. A command releases its lock for that and runs again, but a script's scheduler cannot defer the sort.

**Tried.** No fix was attempted.

**Test.** The known bug `script_sorts_under_tag_lock`.
