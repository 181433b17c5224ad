# An upload that shares its link is answered after 2 s (open)

**Found by** an independent test of the router. Beside ten writers of 300 KB on 100 Mbit/s, an `RPUSH` of about 3.1 MB ended just before redis-py's timeout of 2 s, and applied twice (one run).

**Cause,** by reading. `workMeter.recordProgress` counts up to 100 ms between two chunks as the upload's own work, so it extends the deadline. Only downloads subtract the chunks of other calls. No fix was attempted.

**Test.** The known bug `shared_upload_applies_twice`.
