# A restore through a link deleted the keys and then failed if the link was repointed

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** `restore --dir latest --replace` left the slots fenced, and its marker in another backup.

**Cause.** Each read resolved the link again.

**Fix.** A restore resolves it once, and compares the ID of the manifest before it fences. That includes links among the parent directories, and a link to an incremental backup whose bases are only beside the link.
The nodes get the path with those two kinds of link, because they may know no other. If they fail to read a part there, the command relays it.

**Test.** `TestRestoreIgnoresARepointedLink` and `TestRestoreIgnoresRepointedLinksToAnIncrementalBackup`.
