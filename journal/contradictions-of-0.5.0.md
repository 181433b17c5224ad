# The contradictions in the documents of 0.5.0

An independent audit listed 25 pairs of statements that disagreed. They were resolved by reading the documents and the code, without new runs.

| ID | Subject | Resolution |
| --- | --- | --- |
| D1 | A router answers within 1.8 s | The code was fixed for overload, scripts and queued replies. The page of guarantees states the exception for a request's own work. A zone's loss is still a known issue. |
| D2, D3 | A router applies each write once, and hides failovers | The manual says "never twice", and names the null `EXEC` and the error after the timeout. |
| D4 | The guarantees omit routers, backups and the archive | They have a section, and say which limits apply only to direct connections. |
| D5 | Clocks | Expiry and restores follow most machines, and an inexact time is refused. The README names that dependence. |
| D6 | A backup is one instant | The code was fixed: [it fails without a cut](bugs/backup/backup-succeeds-without-cut.md). |
| D7 | `ONCE` with a deadline | `EXPIRE` no longer shortens its token. `DEL`, `FLUSHALL` and a restore are [a known issue](once-without-token.md). The 60 s stand on both pages. |
| D8 | A resent transaction with a token | Both pages say that it can get null, and to retry with the same token. |
| D9, D12, D13, D15 | Statements in the changelog of 0.5.0 | They describe that release. The code has changed for each since, as the changelog of 0.6.0 says, and the manual has what remains. |
| D10, D11, D14, D17 to D20 | A summary omitted a limit that another page stated | The summary has the limit, or links to it. |
| D16 | Two help texts | Corrected. |
| D21 | A router's certificate | The documented installation gives routers their own authority. |
| D22 to D25 | The product is weaker than the brief: pauses under overload, the throttle, overrides of recovery, and the untested scale | **Open** in the code. The guarantees link to the README's known issues, which name each. A test on virtual time now asserts the 450 ms of a hold. |
