# An outage pushed a go-redis pipeline past its timeout, and it applied twice

**Found by** a tester of the router, after [the timeouts of a pipeline no longer added up](routed-pipeline-timeouts-add-up.md). A pipeline of 4 s and an outage of 1.8 s exceed the default `ReadTimeout` of 5 s.

**Cause.** go-redis 9.24 sets one read deadline after it has written the pipeline (`pipelineProcessCmds`), and resends all commands at a timeout. No reply extends that deadline.
A maintenance notification only changes the timeout of the next read, and would shorten a longer one. The client does not tell its timeout.

**Fix.** From an age of 4 s on, each batch of a go-redis pipeline has 450 ms. A pipeline in which any batch has ever taken that long gets refusals for its rest, which go-redis does not resend.
A healthy one continues, because its client may have a longer timeout. Releases before 9.22 have 3 s, so their limit is 2.25 s.

**What cannot be had.** For the first 450 ms a silent shard looks like a slow batch. A pipeline that would end within that time of its timeout can therefore still be resent, as can one that passes it at full speed.
A shorter threshold only moves that window, and refuses healthy bulk loads at each slow sync. Refusing every pipeline at 4 s would close it, but fail each loader with a longer `ReadTimeout`.
Recognizing the resent bytes fails behind a balancer, where they reach another router.

**Test.** `TestOutageDoesNotPushAPipelineBeyondTheDefaultTimeoutOfGoRedis`.

**Cost.** A pipeline with a longer `ReadTimeout` gets these refusals too, which 0.5.0 did not give. An independent test found that an earlier script of 0.6 s caused them, so a batch's own work no longer counts
(`TestOwnWorkOfABatchDoesNotCountAsADelayOfItsPipeline` (removed in 19d61c25)). A failover, or such a script after 4 s, still does. A refusal is safe to retry, and the resent pipeline was not.
