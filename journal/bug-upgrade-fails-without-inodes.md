# The first start after an upgrade fails without free inodes (open)

**Found by** an independent test of the operator's tools.

**How it showed.** Another program took all inodes of a node of 0.3.0, for which `ok-to-stop` still passed. The new binary exited with "no space left on device", and started once
inodes were free. No data was lost.

**Cause.** The [spare files](bug-foreign-writer-takes-ballast.md) exist only once this release has run. A start creates a MANIFEST, its marker, an options file, a write-ahead log
and a segment of the Raft log, and 0.3.0 leaves at most two ballast files.

**Fix.** None was tried. It was reproduced with the binary of 0.3.0. Deleting the options file and the scratch directory first would gain two inodes, which the other
program can take as well. A node of 0.3.0 does not report its inodes to `ok-to-stop`.

**Test.** The expected failure `upgrade_fails_without_inodes`, which deletes the spare files in place of running 0.3.0.
