# Scripts of two users on one key published out of commit order

**Found by** an independent test of the message log, on real processes.

**Cause.** Each user had a forwarded position of its own.

**Fix.** A slot has one, and any user who may publish forwards the messages of all.

**Test.** `TestScriptsOfTwoUsersPublishInTheOrderOfTheirCommits` in `internal/router`.
