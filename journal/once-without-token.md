# A retry of `ONCE` whose token is gone must apply

Three cases were listed as repeated writes. In each, refusing the retry would be a wrong answer in another run that the shard cannot tell from it.

| Case | The retry | The other run |
| --- | --- | --- |
| `ttl-seconds`, or an expiry that replaced it, has passed | `ONCE t 10 INCR k` at 0 s, and the same bytes at 11 s from a client that lost the reply | The same two requests from a job that may run every 10 s. The manual promises that the second applies, and neither request names a time. A shard that remembered every token would also grow without bound. The form with a deadline carries the missing fact. |
| `DEL` of the token | The same, with `DEL t` between them | The client deletes the token to use its name again. |
| `FLUSHALL`, or a restore to before the write | The token and the effect are removed together, so the data holds the effect once after the retry. | With a token that survived, the retry would get the stored `OK` for a write that the data lacks: an acknowledged write is lost. For a deadline, `EXPIRED` would avoid that, but the slot can tell a retry from a first attempt only by keeping each token, which makes a flush linear in the keys and leaves their names behind. One bound for the slot would refuse all new requests up to the latest deadline in use, for up to 366 days. |

In no case does one state of the data contain the effect twice while its token lasts. A token with a deadline [cannot be shortened](bugs/transactions/expire-ends-token-before-deadline.md).
