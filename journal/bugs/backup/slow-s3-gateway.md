# A backup through a slow, buffering S3 gateway always failed

**Found by** an independent test of the fixes to backups and restores.

**How it showed.** The gateway accepted each pack at once and answered after 38 s. Release 0.3.0 succeeded.

**Cause.** The [fix for unanswered requests](silent-s3-request.md) aborted every attempt after 30 s on a node, whatever `--stall-timeout` was.

**Fix.** Requests are aborted early only until the first has timed out: after 5 s in a job, or a quarter of `--stall-timeout` in the command. Later ones wait
for the whole `--stall-timeout`. Costs: a job sends its first slow requests twice, and a second unanswered request can fail the job or the command.

**Test.** `TestPutOutlastsASlowServer`.
