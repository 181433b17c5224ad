# A new data directory was not synced in its parent

**Found by** a reading of the code; it was not seen on a running cluster.

**Symptom.** A power loss could have removed the directory of a new node, on a file system that does not order the creation before
later syncs.

**Cause.** `createPrivateDirectory` used `os.MkdirAll` alone.

**Fix.** `fsutil.CreateDirectory` syncs the parent of each directory that it creates.

**Test.** `TestCreatedDirectorySurvivesAPowerLoss`.
