# `backup prune` could not free a full backup disk

**Found by** an independent test of the operator's tools, by reading the code. It then showed on a file system without free bytes: the prune failed with "no space left on device".

**Cause.** A prune first writes the backup's file `expired`, which held a sentence and so needed a block.

**Fix.** The file is empty. Every release tests only its presence. That caused [a regression](prune-deletes-restore-source-on-full-disk.md). A file system that cannot create even an empty file still needs a deletion by hand.

**Tried for a disk without inodes.** A hard link as the marker fails on tmpfs with the same error, and an object store has none. A rename works there, but each file that it could take is needed: without the manifest,
a restore that has just written its marker fails, which the order of the two markers exists to prevent. Deleting without a marker has the same race. The known bug `prune_fails_without_inodes` shows the remainder.

**Test.** `TestBackupIsDeletedFromAFullDisk`.
