# Merging slot ranges

## Problem

Each event adds ranges, and no plan removed any. 300 moves of single slots took `CLUSTER SLOTS` of 12 shards from 3 to 144 KB, and three plans left 136 KB.

## Method

`BenchmarkMonth` simulates 30 days with 12 TB. Each day has an event in which 100 to 400 slots take 5% to 15% of the load, and a nightly plan. Sizes drift by 1% a day and loads
by 2% more. Cells are the worst values of the month, except the data moved, which is the mean. The model is synthetic.

## Options

At 480 shards, a shard has 34 slots and its tolerance is one of them. Giving small ranges to their neighbors and levelling again cannot work there, so it was not built: the excess ends up
on many shards, and each returns a slot or two as a new range. A shift of the boundary between two ranges adds none, and with five ranges a shard every shard is a few shifts from every other.
So a breadth-first search finds a chain of shifts that restores the balance after each merge.

| 480 shards, nightly plan | Load imbalance in the morning | Most ranges of a shard in the morning | Mean ranges after an event | Data moved a night |
| --- | --- | --- | --- | --- |
| By load, no merging | 1.05 | 33 | 16.9 | 2.6% |
| By load, at most 8 ranges | 1.05 | 8 | 7.8 | 3.6% |
| **By load, at most 6** | 1.05 | 6 | 6.2 | 4.1% |
| By bytes, no merging | 1.14 | 34 | 24.6 | 2.1% |
| By bytes, at most 8 | 1.13 | 8 | 8.3 | 4.5% |
| and a cap on the load, within the tolerance of the bytes | 1.105 | 8 | 8.4 | 4.6% |
| **By bytes, at most 6, and a cap that may leave a shard too small** | 1.08 | 6 | 6.5 | 5.0% |

The plans for events reach 1.05 in every row and move 3.1% to 3.6%. Planning takes at most 0.27 s, with merging or without. Merging doubles what a night moves.

A limit of eight was exceeded on average after an event, so it is six. A single shard can still have more than eight between an event and the night, because an urgent plan moves nothing but relief.
With 24 shards the mean after an event reaches 10. With 1,000 it reaches 6.7, and one event leaves 1.16, which a shard of 16 slots may not be able to avoid; I did not check that.

## What went wrong

- Finishing one shard after another moved 471 slots to undo 300 scattered moves. The first shard merged large pieces of its own territory, which the others' islands still divided.
  Merging all ranges of one slot first, then those of two, and so on, stays below the test's bound of 450.
- I assumed that even bytes keep the load within 10%. With independent drift they do not, hence the cap in the daily window.
