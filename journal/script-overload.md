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
do not keep out the cheap ones, which was the fault of the earlier gate for each script. Only five runs for each processor may leave it, because they piled up otherwise. While that many have, the running ones refuse each waiter after 400 ms, and no further run leaves until those refusals have ended.

With 1,500 connections on all slots and two processors, of which one runs long scripts (one run of 12 s each; seconds):

| Variant | Scripts of 130 ms: accepted median, maximum | Refused median, maximum | Scripts of 430 ms: accepted count | Refused median, maximum |
| --- | --- | --- | --- | --- |
| Any number leave | 4.7, 8.3 | 1.6, 8.2 | 0 | 1.3, 4.3 |
| Five for each processor | 2.8, 5.1 | 1.0, 4.4 | 16 | 0.8, 8.2 |
| The running ones also refuse waiters | 3.6, 6.1 | 0.42, 5.9 | 16 | 0.41, 1.1 |
| **That refusal precedes the locks, and none leaves meanwhile** | 1.25, 3.2 | 0.41, 0.97 | 22 | 0.40, 0.96 |

An accepted run still shares the processors with 3 others for each, and with 8 at the start of an overload. Aborting a run after 40 ms would bound that, but waste three quarters of the CPU time.
Overload by many different scripts can still take seconds.
A script's cheap runs wait behind its long ones. Transactions with the same set of scripts count as one further script.
