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

**On cores of its own the bound nearly holds.** With 8,000 connections the slowest reply of a round took 0.36 to 0.6 s, and with 16,000 0.32 to 0.72 s. `SLOWLOG` attributed all but 25 ms of the slowest requests to the
queue: refusals begin after 300 ms, and a request costs about 35 µs with its system calls, so 16,000 need another 400 ms if they arrive together. The seconds of the first report need a leader that gets a fraction of a core.

**Tried again and not kept.** The wait before a refusal went on falling with the queue, to 100 ms at 12,000 requests. In two pairs of runs with 16,000 connections, the median round fell from 0.38 to 0.30 s, and the slowest only from 0.54 to 0.52 s.
But 8,100 requests were served instead of 13,500, so it costs 40% of the capacity.

**Test.** `starved_leader_delays_refusals` among the known bugs. Its control is the former `overload_delays_replies`, which passes.
