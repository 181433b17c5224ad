# The redaction of credentials changed users' values

**Found by** a CPU profile of a standby's primary, in which the redaction scanned every page of the log.

**How it showed.** With the value `{"session_token":"7f3a9c1e"}` on the primary, the standby had `{"session_token":"redacted"}`. The files of `backup --relay` took the same path.

**Cause.** A node removes the secrets of a bucket from each response to an operator. It applied that to the binary attachment too, which is compressed but keeps short texts as they are.

**Fix.** Only the JSON before the attachment is redacted.

**Test.** `TestStandbyAndRelayedBackupKeepValuesThatResembleCredentials` in `test/archive`.
