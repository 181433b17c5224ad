# Preloading a pipeline

While processors are spare, other goroutines run a connection's buffered commands and discard their effects, so its disk reads overlap.

## Problem

One connection with a pipeline of 512 completed 8,000 ops/s on full-size players (T24). It waited for each miss, for a commit after each 64 KiB of replies,
which are 20 operations, and saw only 16 KiB of its input.

## Options

| Option | Result |
| --- | --- |
| Execute different hash tags in parallel | Not built: the promise is the order within a slot, and the setting has four. |
| Predict the keys and fields, also of scripts (9b3f0560), on 16 goroutines | 14,300 ops/s at 88 µs. It does not cover iterators or the chunks of strings. |
| That for writes, and dry runs for reads | 16,400 at 103 µs |
| **Dry runs**, with 256 KiB of input and 2 MiB of replies | 13,800 at 132 µs |

These are single runs on a host that withheld much CPU time, so they rank nothing. Dry runs need no knowledge of any command, and cost only spare CPU time.
On a quiet host they gave 24,600, 21,900 and 23,200 ops/s against 9,000, 7,900 and 8,300 for e1a1a4f6, alternately. Redis gave 48,900.
The three parts were not measured separately.

## The limit

The target of 33,000 is missed. In a profile the connection's own goroutine took 30 µs an operation, which alone allows 33,000. It also waits for each commit and for
the client's next burst. Through a router the same load completes 5,500: each slot has one batch in flight, which ends at a write after 4 KiB of read results.
