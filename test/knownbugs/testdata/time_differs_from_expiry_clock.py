"""A key that expires 10 minutes after the result of TIME must exist, although the answering machine's clock is behind.

Trigger: the clocks of the leader, the router and a spare are one hour behind. --control leaves them exact.
"""

import time

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    ROUTER_PORT,
    Connection,
    Process,
    require_setup,
    run_reproduction,
    wait_until,
)
from leads_support import WallClock, move_leader, require_clock_offset


def reproduce(cluster):
    leader, router = cluster.shards[0][0], Process(cluster, "router", [], ROUTER_PORT)
    router.command = [BINARY_DIRECTORY / "slotkv", "router", "--seed", leader.address, "--listen", router.address]
    spare = cluster.add_node("machine-3")
    clock, offset_seconds = WallClock("leader", [leader, router, spare]), 0 if IS_CONTROL else -3600
    cluster.start_cluster()
    clock.set_offset(offset_seconds)
    move_leader(cluster, 0, "key", leader)
    require_clock_offset(leader, offset_seconds)
    router.start_process()
    require_setup(wait_until(lambda: router.run_command("EXISTS", "key") == 0, 60), "the router does not serve")
    violations = []
    if not wait_until(lambda: abs(int(spare.run_command("TIME")[0]) - time.time()) < 600, 60):
        violations.append("TIME of the spare differs from the time of most machines by over 600 s")
    for process in (leader, router):
        results = {
            "TIME": process.run_command("TIME"),
            "TIME in MULTI": Connection(process.port).run_pipeline([["MULTI"], ["TIME"], ["EXEC"]])[-1][0],
            "TIME in a script": process.run_command("EVAL", "return redis.call('TIME')", 0),
        }
        for form, (seconds, _) in results.items():
            require_setup(process.run_command("SET", "key", 1, "EXAT", int(seconds) + 600) == "OK", "SET failed")
            if not process.run_command("GET", "key"):
                violations.append(f"a key that expires 600 s after {form} of {process.address} is absent")
    return violations


run_reproduction(reproduce, controller_count=1)
