"""On a leader whose clock is behind, a key that expires 10 minutes after that leader's TIME is deleted at once.

Trigger: the leader's clock is one hour behind. --control leaves it exact.
Cause: expiry uses the time of most machines, but TIME outside a transaction or script still returns the wall clock.
"""

from harness import IS_CONTROL, require_setup, run_reproduction
from leads_support import WallClock, move_leader


def reproduce(cluster):
    leader = cluster.shards[0][0]
    clock = WallClock("leader", [leader])
    cluster.start_cluster()
    clock.set_offset(0 if IS_CONTROL else -3600)
    move_leader(cluster, 0, "key", leader)
    now_seconds = int(leader.run_command("TIME")[0])
    script_seconds = int(leader.run_command("EVAL", "return redis.call('TIME')", 1, "key")[0])
    print(f"TIME in a script is {script_seconds - now_seconds} s ahead")
    require_setup(leader.run_command("SET", "key", 1, "EXAT", now_seconds + 600) == "OK", "SET failed")
    return [] if leader.run_command("GET", "key") else ["a key that expires 600 s after the leader's TIME is absent"]


run_reproduction(reproduce, controller_count=1)
