# `backup`, `restore` and `verify` retried a missing permission

**Found by** an independent test of the operator's tools. As a user without the operator role, `backup` reported `NOPERM` only after a minute.

**Cause.** The three commands retried every error of a node until their timeout. `export live` runs a backup.

**Fix.** `NOPERM` is final.

**Test.** `TestSecuredClusterServesEachRoleAndNoOtherPeer` in `test/security`.
