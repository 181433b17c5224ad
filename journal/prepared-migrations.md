# Prepared migrations

## Problem

A slot of 732 MB needs about 5 s on a link of 115 MB/s, and an overloaded shard has no capacity for the copy. At 5ccf122e the first cutover of a relief came 10 to 18 s
after the plan. A throwaway switch that streamed without cutting over gave 0.3 to 0.8 s from the decision, with a longest write of 336 ms (three runs). No other idea came near that:
spreading reads or leaders gains at most 1.25 times, and splitting a shard in place still copies.

## Decisions

| Question | Decision |
| --- | --- |
| Where does the release live? | In the source's log, like `Handoff` and `Abort`. A flag in the controllers alone would make each new leader of the source ask them, and a cutover must not need a controller. `Handoff` checks the flag at apply, so a defective exporter cannot cut over early. |
| A release that overtakes `BeginExport` | It carries the specification and begins the export, as `Abort` does. Spin finds a wrong answer if a late one revives an aborted export. |
| A field in the existing request? | No: controllers of 0.6.0 would ignore it and cut over. `migration.prepare` and `plan.prepare` are methods that they lack. |
| Who ends a forgotten one? | The source, at a time in the specification. A wrong clock only ends it early or late. The destination never decides. |
| Writes that outpace the destination | A rollback after 30 s without a shrinking lag. A throttle would refuse writes for a move that nobody has asked for yet, and the window of 1.5 s would roll back at each burst. |
| Rounds | An ordinary export sends them back to back, which is two syncs for each millisecond on an idle slot. A prepared one waits 50 or 250 ms, and the release starts the next at once. |
| The destination's cache | It is warmed again every 15 s, and the release waits for no round. Warming at the release took about 1 s for one slot. |

A long import had three side effects that a short one hid. The destination postponed the compaction of its garbage, it shortened the backlog of its own writers, and the controllers moved no
leader or replica of either shard. A prepared migration now causes none of them.

In the simulator, `slotkv release` returns within 300 ms after failovers of both shards (`TestPreparedMigrationSurvivesFailoversUntilItsRelease`).

## The automatic mode

It waits 6 s before it relieves a shard that is hot but not overloaded, because bursts must move nothing and the averages need that long. Preparing a whole plan at the first heat was rejected without building:
it would see only a part of the new load, and its cooldown would delay the rest. So after 2 s it prepares only the first move of each hot shard, outside any plan. The real plan counts those as moved,
and adopts them. The gain is at most 4 s of one copy.
