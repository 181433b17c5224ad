# Concurrent `CLIENT LIST` took a node to four times `--memory`

**Found by** a review of the uncharged replies. With 5,000 connections with long names and 100 clients that sent it, a node with `--memory 256MiB` peaked at 1,038 MiB.

**Cause.** `CLIENT LIST` and `SLOWLOG GET` were exempt from the meter, and verbatim replies grew their buffer without a charge.

**Fix.** Both run under the meter, and `CLIENT LIST` charges its text before it builds it. The same run peaked at 219 MiB, and 15 of its 300 calls got `OOM`.

**Cost.** While client memory is exhausted, a reply above 64 KiB waits for it, and can get `OOM`. `CLIENT KILL` and `INFO` still work then.

**Test.** `TestClientListIsChargedToClientMemory`.
