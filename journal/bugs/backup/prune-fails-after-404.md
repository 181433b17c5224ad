# An interrupted prune failed forever if a repeated DELETE got 404

Google Cloud Storage answers 404 where Amazon S3 answers 204.

**Cause.** `bucket.Delete` returned that error.

**Fix.** It ignores `NoSuchKey`.

**Test.** `TestDeleteIgnoresOnlyAMissingObject`.
