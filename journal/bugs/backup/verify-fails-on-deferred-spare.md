# `verify` failed while a replacement waited for the archive

**Found by** an independent test of the operator's tools, as a lead.

**Cause.** The status lists the spare of such a replacement, but it has not joined the Raft group and has no data to read.

**Fix.** `verify` leaves that spare out, and compares the three voters.

**Test.** `TestVerifyPassesWhileAReplacementWaitsForTheArchive` in `test/archive`.
