# A large message held up all later ones of its slot

**Found by** a check on real processes. With `--memory 256MiB`, a `PUBLISH` of 12 MiB succeeded, and every poll for it got `OOM`.

**Cause.** The reply grew once more after the payload, so the poll needed more memory than the publication.

**Fix.** A poll reserves its reply once. A node refuses a message above a sixth of its client memory.

**Test.** `TestPollsPassLargeMessagesWithinClientMemory` in `internal/server` covers the limit, and the delivery of a message near it.
