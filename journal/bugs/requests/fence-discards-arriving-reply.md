# A router fenced a write whose reply was arriving

**Found by** an independent test of clients. Of 200 concurrent `GETDEL` of 300 KB on a link of 200 Mbit/s, up to 70 lost their value to `UNKNOWNOUTCOME`, without a fault.

**Cause.** Near the deadline, a gap of 100 ms between two chunks started a fence. Its answer, which lacked the evicted or large result, passed the remaining chunks and cancelled them.

**Fix.** A write whose reply has begun is not fenced until its stream is silent for 300 ms, or the reply for 10 s. A fence without the result is ignored in that state.

**Cost.** A node that answers pings but stalls a reply delays the answer by 10 s.

**Test.** `TestWriteGetsAReplyThatArrivesBeyondItsDeadline`, `TestWriteWhoseReplyStallsIsFenced`.
