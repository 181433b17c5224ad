# Calls that survive a failed link

## Problem

With only the packets between two shard leaders dropped, between `Handoff` and `Activate`, the moving slots
were unavailable until the link healed (43 to 133 s, 3 of 3 runs). Neither shard had lost its quorum, so no
election repaired it. The fault matrix and `chaos` isolated processes from all or half of the others, which
causes an election, and never found it.

There were two causes. The search for a leader was sequential, with 1 s for each replica, and the destination's
inquiry has 450 ms, so it never got past a silent leader. And a follower could only name the leader, so every
other call across that link (`Activate`, the change stream, reports, cancel, heartbeats) failed however long it
tried. The second cause is the larger one. On 94888bb a link that is down from the start rolls the migration
back after 30 s, and a link between a node and the controller's leader marks a healthy node down and fails every
administrative command sent to that node after 25 s.

## Options

| Option | Verdict |
| --- | --- |
| Shorter timeouts for each attempt | Not built. It cancels slow handlers, and repairs only the inquiry, which a follower can answer. |
| Ask all replicas at once | Not built. It triples every heartbeat, and still reaches no leader. |
| Hedge after a fixed delay, and relay | Not built. Long polls and slow commits would run twice as a rule, once directly and once relayed. |
| Transfer the leadership away from the failed link | Not built. Each end would have to decide who moves, and it redirects every client of the shard. |
| Ping after 25 ms, hedge if the ping takes 75 ms, and relay through a follower | Chosen. |

The ping separates a slow handler from a failed link. A call that ends within 25 ms sends nothing extra. The relay
forwards only to the leader that its own handler has named, and only once, so a caller cannot choose its target
and no loop is possible. The relayed attempt does not block the search: if the leader is paused rather than
unreachable, the next rounds find its successor.

The route is not cached. Each call across a failed link pays 100 ms, and in return nothing has to detect that the
link has healed. An import stream pays once and then stays on its relay.

The protocol is unchanged. The Spin model and the simulation already let every message be lost, repeated or
late, and the model lets a lagging follower build one, which covers a relay.

## Measurements

Loopback proxies, 32 cores at a load average of 20 to 60, `go test ./test/migration -run FailedLink -v`. The link
fails just before `Handoff` is proposed, and the source's own `Activate` is suppressed. The time runs from the
release of that proposal until each of two writers has two more acknowledged transactions, and includes the
test's polling.

| Case | 94888bb | Now |
| --- | --- | --- |
| Writes resume; both directions, or either one | not within 90 s (both directions) | 133 to 162 ms, 27 runs; 65 to 220 ms, 9 runs on 2 cores at a load average of 100 |
| Link between the leaders down from the start, 1.5 MB | rolled back after 30 s | complete; the test takes 0.5 s |
| Start and cancel, with the source's leader cut off from the controller's | error after 25 s | cancelled; the test takes 0.3 s |

The hedge gives the first row, because a follower holds the outcome. The relay gives the other two, and the
end of the migration in the first. An established stream still takes its 1 s acknowledgement timeout to notice
the failure. No client waits for that: the hold is abandoned after 100 ms, and after `Handoff` the first
request starts the inquiry.

## The other sequential calls

| Call | Finding |
| --- | --- |
| Every `CallLeader`, heartbeats, the import stream | Share `transport.FindLeader`. |
| The check of the cluster ID at start | Sequential under one deadline, so one silent controller disabled it. The node's check is now concurrent. |
| Route probes, table fetches, the map stream, the CLI's call to a shard's leader | Each replica has its own timeout and there is no common deadline, so a silent one delays the next and never excludes it. |
| The chain that stages tables, and the call to the sending follower | Fall back to inline chunks after 3 s, or to another sender after 4 s. A test now fails each of these links. |
| Forwarding from a follower, joining a group | Need the link to the own leader, as Raft does. |
