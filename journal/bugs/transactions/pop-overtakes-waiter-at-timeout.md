# `LPOP` overtook a blocked client while the head of its queue timed out

**Found by** an independent check of the fixes for blocked clients.

**Symptom.** In 1 to 3 of 1,000 aimed rounds, a pipeline of `RPUSH` and `LPOP` got its own element although a client waited in `BLPOP jobs 0`. No element was lost.

**Cause.** A head that had timed out or disconnected stopped watching its keys before its successor became ready. A push in between woke nobody, so the next command did not yield.

**Fix.** The head becomes ready before it stops watching.

**Test.** `TestHeadOfAQueueIsReadyWhileItCancelsItsRegistrations`.
