# Scripts that overload a slot

The runs of a long script on one slot wait at a gate, where they can still be refused.

## Problem

A script of over 1 ms leaves its worker to the next request. So hundreds started and shared the processors, and [took 10 s](bugs/requests/short-scripts-wait-for-seconds.md).
With one hash tag and at most 256 connections, they waited for its lock without a limit.

## Options

| Option | Result |
| --- | --- |
| Fewer started requests | Tried earlier. It also limits held requests and follower reads. |
| Abort a running script after 400 ms | Not built: 5,000 refusals a second would each waste their first millisecond. |
| A gate for each script | Tried earlier. It refused the runs on slots that were not overloaded. |
| A gate for each slot | Built first. A long report would have delayed the slot's purchases. |
| **A gate for each script and slot** | Chosen. It costs one atomic load while no script is long. |

A run is refused only if two long runs of its class have ended during its wait, so the wait for a single long script still ends in an answer.
With 1,500 connections on 150 tags of one slot and two processors, the slowest accepted request took 0.5 s (one run), where the bug's entry has 10 to 12 s.

## Limits

A second gate counts the runs of a script on all slots. Its limit is higher, so one overloaded slot does not close it. A run leaves it after 40 ms of work, so a few runs of seconds
do not keep out the cheap ones, which was the fault of the earlier gate for each script. Scripts of over 40 ms on many slots, and overload by many different scripts, can still take seconds.
A script's cheap runs wait behind its long ones. Transactions with the same set of scripts count as one further script.
