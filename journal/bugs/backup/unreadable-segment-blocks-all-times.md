# One unreadable segment made every time of the archive unrestorable

**Found by** an independent test of the fixes of the archive. No release had it.

**Cause.** Each refresh reads the last segment of every timeline for its copy of the inexact markers. It skipped a damaged or missing file, but failed on any other error, such as a denied permission.

**Fix.** It skips an unreadable file too, and takes the copy in an earlier one. Only a restore that needs the file fails. Refusing the whole timeline would cost times that do not need it.

**Cost.** After 8 unreadable segments it leaves the span, so that a cold storage class does not cost a request for each segment. A marker is missed only if both of its files are deleted and no segment that is read repeats it.

**Test.** `TestUnreadableLastSegmentBlocksNoEarlierTime` in `internal/node/changelog`.
