# One barrier for every refusal

A connection's commands on a slot never pass a refused one, by one rule that takes the cause as a typed value.

## Problem

Five rules kept the order: redirected slots, slots awaiting a resend, throttled slots, the keys of a split pipeline, and replies replaced after a lost term.
Overload, memory, a full disk and a refusal by the leader of a forwarded command had none, and a redirect could follow an error, which made the client resend it first.
Errors were also classified by their text, so a forwarded script that wrote and returned `OOM bag full` looked refused.

## Decision

`outcome.Error` carries a kind and a cause, also between nodes. `writeError` and `writeRedirect` are the only writers of a refusal, and both raise the barrier.
`refusal.ChooseReply` is pure. A leader of 0.4.0 sends no kind, so its reply is compared with the five exact texts that it can send.

| Option | Result |
| --- | --- |
| Cover the input that had arrived before the first refusal's reply | Chosen. A client that waits for its replies is never refused by a barrier, except for the 100 ms after a throttle. |
| Measure that offset after sending, as redirects did | Rejected: it can cover the retry of a fast client, which is harmless only for a redirect. |
| Let every refusal extend the barrier without a limit | Rejected by reasoning: a multiplexed connection that always has input on a hot slot would be refused for good. |
| Extend redirects too | Rejected by reasoning: `MOVED` can name the node itself, and go-redis follows only three. |
| Refuse until the client repeats the refused command | Rejected: a client may drop it. |
| Forward again 10 s after a redirect | Removed: a paused pipeline's transaction passed its redirected write. The cost is a `MOVED` inside a transaction if a slot returns and leaves with no command in between. |
| Exempt from that a client that has never pipelined | Built and removed: a pipeline that the network divides at every command looks the same, and `TestForwardedTransactionOvertakesNoRedirectedCommand` failed. |

The extension of 100 ms for errors is a choice without a measurement. Its cost to the goodput of multiplexed connections under overload is not measured either.

## The end of a pipeline

"The input that had arrived" was too little. A barrier now also covers:

| Case | Evidence | Test in `divided_pipeline_test.go` |
| --- | --- | --- |
| The refusal is unsent or in transit | `SIOCOUTQ` after the read: each segment of the client acknowledges what it has received | `TestPausedPipelinePassesNoUndeliveredRefusal` |
| Flow control holds back the rest, as with tens of megabytes | The server is behind, and its kernel has 32 KiB unread | `TestPipelineAboveClientMemoryPassesNoRefusal` |
| The input stopped inside a command or a transaction | No command ends at the barrier's offset, or `MULTI` is open | `TestPipelineThatPausesInsideCommandsOrATransactionPassesNoRefusal` |

A router also ended the barrier of its own `OOM` while that reply still waited behind others, and raised none for a transaction.
Following every backlog was tried first, and redirected a connection with 600 reads in flight for good.

**The remainder cannot be closed.** Client A writes command 1, pauses, writes command 2, and then reads. Client B writes command 1, reads its refusal, drops it,
and writes command 2 at the same time as A. A's kernel acknowledges the refusal just as B's does, and a read of a few bytes sends no segment. So the server receives
the same segments at the same times, and must treat both alike, for any length of the pause. If it refuses command 2, B can never use the slot on that connection again,
and pools keep a connection after an error reply. If it closes the connection, go-redis and ioredis resend the pipeline's executed writes. Any other choice runs command 2 for A.
A's kernel has the refusal by then, so A could have seen it, and both replies are true.

## Checks

Every schedule of the simulation checks the rule; 54 of 200 had a command behind a refused one. The mutants that raise no barrier for overload and for a full disk each failed within two schedules.
