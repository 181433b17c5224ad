# Attempts to repeat the stalls that earlier runs left unexplained

Each node had its own network namespace on a bridge, `--memory 512MiB`, TLS between peers and plaintext clients with a password. **All nodes together were pinned to four cores**,
and `bench` and the controllers to four others. There were two shards unless noted. Other work shared those cores: the machine has 32, and its load average is in the table.
So the times say little by themselves, and `SLOWLOG` or a separate connection located the waits. Each row is one run. "Before" and "after" refer to the
[fixes of the scheduler](bugs/requests/overload-delays-replies.md); rows without either had at least those of the queue. 240 shards, steal time and separate machines were not tried.

`OVERLOAD` is `--workload full-size --shape hash --players 1000 --slots 0-3 --overload-slots 0 --rate 500 --overload-rate 60000 --overload-connections 8000 --overload-duration 20s`.

| Earlier finding | `bench` and faults | Load average | Result |
| --- | --- | --- | --- |
| [Writes of 1.9 s to a hot slot that moves](scheduler.md#the-whole-round-against-e6dd6b0) | `--workload hot-slot --rate 80000 --pipeline 16 --cutovers 3`, after | 135-157 | **It shows**, with writes of 10 s and 285,714 that timed out unexecuted. The longest entry of any `SLOWLOG`, read each second, was 126 ms, and the longest hold 23 ms. |
| | The same, before | 114-390 | It shows. The second migration rolled back after ten holds. One commit took 925 ms, for an unknown reason. |
| | `--rate 20000 --keys 100000` instead | 280-291 | The longest write took 307 ms. |
| [Refusals after 2.4 s while an overloaded slot moves](promise-check-of-scheduler.md#open-findings) | `OVERLOAD`, and `migrate` of its 75 MB; before and after | 369-411; 121-141 | Slowest refusal 762 and 729 ms, longest write 897 and 782 ms; the client itself was delayed by up to 762 and 342 ms. The migration's slowest request in the servers took 526 and 516 ms. After, a separate connection to another slot waited at most 93 ms. |
| [Writes of 1.6 s in an event](overload-relief.md#six-times-the-mean-load) | `--workload full-size --shape hash --players 1000 --slots 0-19 --rate 1500 --surge 6 --surge-duration 30s`, with `rebalance auto on --min-ops 1000` | 253-291 | 12 slots moved, and the longest write took 403 ms. |
| [Writes of nearly 10 s after a power loss](promise-check-of-scheduler.md#open-findings) | One shard, `OVERLOAD`; the leader's link goes down and it is killed; before and after | 369-470; 121-135 | A new leader within 1.5 s. About 8,300 operations on the dead connections failed at `bench`'s timeout of 10 s. The longest successful write took 3.0 and 0.9 s. After, a new connection to another slot waited at most 127 ms. |
| [An `ERR` under kills and pauses](promise-check-of-scheduler.md#open-findings) | `--rate 2000 --players 5000` for 60 s; 10 pauses of a leader for 1.5 s, and 5 kills | 237-253 | Only connection errors. |
| [A failed transfer of leadership](check-of-directed-faults.md#reproductions) | One shard, the same traffic; 21 restarts, each followed by a transfer to that node | 234-237 | All succeeded, within 1.3 s. All nodes ran one release. |
| A follower that needed a rebuild after an import | `--rate 1000 --players 2000`; 9 moves of 200 MB, each followed by SIGKILL or SIGTERM of a follower of the destination | 190-234 | No rebuild. |
| A stall of 5 s with small keys | `--rate 4000 --duration 15s --cutovers 30` | 190-208 | The longest write took 125 ms. |

**The hot slot's writes waited in the client.** The rate was at the shard's capacity before the move, with a median of 142 ms. The move raised the servers' CPU time from 28 to 40 µs for each write,
and they completed 67,700 a second. With 64 connections nothing is refused, so the excess queued in `bench`. A shard needs spare CPU time to move a slot; this was not changed.

**A dead machine resets no connection,** so only the client's timeout ends a request that was sent to it.

**Not explained:** in one of two runs that cut all nodes of a destination off for 15 s during a snapshot, the snapshot resumed 11 s after the links did, at a load average above 230.
Six later runs dropped the packets of the destination's external connections for 15 s. Each snapshot resumed within about 1 s.
Seven more, with 0.6.0-dev, dropped all packets of the destination's three peer ports for 4 to 23 s during a snapshot of 40 MB at 60 Mbit/s. They resumed after 1.0 to 2.6 s.
TCP's backoff would fit the 11 s, because it retransmits 12.6 and 25.4 s after a loss. But the source replaces a silent import stream after 1 s, and a Raft stream after 3 s, so no known connection waits for it.
The commit of 925 ms ran at a load average of up to 390 on a shared disk, and left no trace to examine.

**The overloaded slot that moves (J16)** ran three more times at 561510da, for 12 s, with all nodes on four cores of an otherwise idle machine. From the send, the slowest refusals took 688, 420 and 516 ms
and the slowest answers 705, 643 and 557 ms, with 430, 67 and 89 ms of delay in the client itself. The first run had steal time. The other slots' longest writes took 268, 137 and 116 ms.
