# A proxy's own 404 made `backup prune` delete the base of the only backup

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** A proxy answered one `GET` of `backup.id` with a plain-text 404.

**Cause.** minio-go reports every 404 without an XML body as `NoSuchKey`, so the base had different identities in the two listings.

**Fix.** A 404 without an S3 error document is retried like a 502. Prune also deletes nothing whose ID differs between the listings.

**Test.** `TestFirstReadOutlastsAFault`.
