# With thousands of connections and too little CPU time, refusals come later than 500 ms (open)

**Open.** It was **found** by the [scheduler's measurements](../../scheduler.md#the-final-build). Three unbounded waits were behind it and are fixed:
[refusals before all turns](refusals-starve-other-requests.md), [workers that only refuse](surplus-workers-only-refuse.md) and [requests without a key](overload-stalls-keyless-requests.md).

**What remains.** A refusal costs a receive and a send. A leader with `GOMAXPROCS=1` that got 63% of a core refused 21,500 requests a second. With 14,000 connections that
resend at once, a round therefore takes 650 ms: the refusals had a median of 626 ms and a maximum of 1,123, and the overloaded slots completed only 1,988 requests in 10 s.
With 8,000 connections the maximum was 560 ms. Both ran once, at a load average of 200 on 32 cores.

An open loop of 10,000 connections at 150% of the measured capacity, with two cores for the leader, kept 60% of that capacity before the fixes and 120% after them. Its slowest answers
took 586 and 672 ms. The machine's other load varied so much that two further runs reached no overload, so these figures do not compare the builds.

No order of the queue shortens that round. Turns for the overloaded slots lengthen it, and not reading a refused connection moves the wait into its socket.
Clients that [wait before they retry](../../../docs/clients.md#overload) lower the rate of refusals.

**Tried and not kept.** Refusals began 30 µs earlier for each queued request, at the earliest after 200 ms. In three alternating pairs of runs with 14,000 connections, the median round fell from
0.52–0.61 s to 0.47–0.50 s, and the slowest from 0.61–0.83 s to 0.53–0.72 s. But 13 to 23% fewer requests were served, and the time of a round still grows with the connections.
A CPU profile showed no cost that grows faster than they do: a third is system calls, and a third the served scripts.

**Test.** `overload_delays_replies` among the known bugs. In three runs before the fixes and three after, its slowest reply took 0.6 s, which is below the 0.8 s at which it fails.
