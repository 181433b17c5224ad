# A restore through a link deleted the keys and then failed if the link was repointed

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** `restore --dir latest --replace` left the slots fenced, and its marker in another backup.

**Cause.** Each read resolved the link again.

**Fix.** A restore resolves it once, and compares the ID of the manifest before it fences. Still followed are links among the parent directories, and a link to an incremental backup whose bases are only beside the link.

**Test.** `TestRestoreIgnoresARepointedLink`.
