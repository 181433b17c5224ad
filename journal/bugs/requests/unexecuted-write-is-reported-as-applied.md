# A write that never ran was told that it had taken effect

**Found by** an independent test of clients. The reply of a `GETDEL` of 2 MB was lost. The `INCRBY` behind it got the same `UNKNOWNOUTCOME the command has taken effect`, and had not run. Release 0.5.0 has it too.

**Cause.** The router copied the error of a batch to all its commands without a result. The text is true only of the first.

**Fix.** The later commands get the default text, which leaves the outcome open.

**Test.** `TestOnlyTheWriteWithALostReplyIsReportedAsApplied`.
