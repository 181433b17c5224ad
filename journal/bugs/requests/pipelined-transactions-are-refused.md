# A router refused most of a pipeline of transactions on one slot

**Found by** an independent test of everyday use. Three quarters of 1,000 small transactions got `UNAVAILABLE` on an idle cluster with a round trip of 4 ms.

**Cause.** A batch held only plain commands, and a slot has one batch in flight. Each transaction cost a round trip and a commit, while the deadlines of the queued ones ran.

**Fix.** Transactions without watches join the batch of their slot, as `wire.ModeMixedPipeline`. The pipeline takes 0.11 s. It is a new mode because a node of 0.5.0 would run the commands of an unknown header one by one.

**What remains.** A pipeline that is slow for another reason [can still be refused](slow-pipeline-is-refused.md).

**Cost.** One fault can leave up to 256 transactions of a connection with `UNKNOWNOUTCOME`, as it does plain commands.

**Test.** `internal/router/transaction_pipeline_test.go`, and `TestNewRouterSendsPipelinedTransactionsToOldNodes` (removed in 780ab048) in `test/e2e`.
