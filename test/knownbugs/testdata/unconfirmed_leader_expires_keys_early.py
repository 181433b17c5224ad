"""A leader whose clock is ahead must delete no key early, even if no majority has confirmed any clock yet.

Two clocks that differ are a tie, so the leader expires keys by the earlier one.

--control starts all three replicas, of which two outvote the wrong clock.
"""

from harness import IS_CONTROL, require_setup, run_reproduction, wait_until
from leads_support import WallClock, move_leader


def reproduce(cluster):
    nodes = cluster.shards[0]
    clock = WallClock("leader", nodes[:1])
    cluster.start_cluster()
    require_setup(cluster.require_leader().run_command("SET", "key", 1, "EX", 3600) == "OK", "SET failed")
    for node in nodes:
        node.stop_process()
    for node in nodes[1:] if IS_CONTROL else nodes[1:2]:
        node.start_process()
    require_setup(not IS_CONTROL or wait_until(cluster.require_leader, 30), "the shard has no leader")
    clock.set_offset(86400)
    nodes[0].start_process()
    move_leader(cluster, 0, "key", nodes[0])
    key_count = nodes[0].run_command("EXISTS", "key")
    require_setup(key_count in (0, 1), f"EXISTS returned {key_count}")
    return [] if key_count else ["a key with a TTL of an hour has expired after seconds"]


run_reproduction(reproduce, controller_count=1)
