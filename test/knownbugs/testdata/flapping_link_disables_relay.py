"""A router does not relay around a broken link to a leader that has just paused for 300 ms, so requests fail.

Promise: clients of a router go through "every fault of a leader without an error" (PROMISES.md, P1).

Trigger: the link between the router and the leader fails for 3 s, and the router relays around it. It works for 3 s,
in which the leader pauses for 300 ms, and then fails again for 3 s. The followers pause for 40 ms as the leader
resumes. Without that, the bug shows only occasionally.

Cause: within brokenLinkMemory the pause starts a relay, and the leader answers first. maintainRelay in
internal/shardclient/leader_relay.go then takes the leader for slow, and starts no relay until the stream closes.

--control omits the pause.
"""

import signal
import time

from harness import IS_CONTROL, run_reproduction
from link_support import drop_client_packets
from stress_support import collect_report, count_errors, print_report, start_load, start_routers


def pause_leader(leader, followers):
    """Delays the followers at the end of the pause, so that the leader's own stream always answers before the relay."""
    leader.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    for follower in followers:
        follower.send_signal(signal.SIGSTOP)
    leader.send_signal(signal.SIGCONT)
    time.sleep(0.04)
    for follower in followers:
        follower.send_signal(signal.SIGCONT)


def reproduce(cluster):
    cluster.start_cluster()
    routers, leader = start_routers(cluster, [[]]), cluster.require_leader()
    load = start_load(routers, connections=100, keys=1, rate=500, read_share=0, duration="12s")
    time.sleep(1)
    drop_client_packets([leader], 3)
    time.sleep(2)
    if not IS_CONTROL:
        pause_leader(leader, [node for node in cluster.nodes if node is not leader])
    time.sleep(0.7)
    drop_client_packets([leader], 3)
    report = collect_report(load)
    print_report("load", report)
    error_count = count_errors(report["seconds"]).total()
    return (report["violations"] or []) + ([f"{error_count} requests failed"] if error_count else [])


if __name__ == "__main__":
    run_reproduction(reproduce)
