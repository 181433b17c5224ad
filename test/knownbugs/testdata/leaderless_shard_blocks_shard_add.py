"""No shard can be added while another has had no leader since the last election of the controllers.

Cause: the controllers may have been restored, and only that shard's report shows which shard IDs are in use.

--control omits the election.
"""

import time

from harness import IS_CONTROL, require_setup, run_reproduction, wait_until


def reproduce(cluster):
    spares = [cluster.add_node(f"machine-{index}") for index in range(3)]
    cluster.start_cluster()
    cluster.require_tool("settings", "--repair-delay", "0")
    for node in cluster.shards[1]:
        node.stop_process()
    if not IS_CONTROL:
        cluster.controllers[0].stop_process()
        cluster.controllers[0].start_process()
        time.sleep(5)
    require_setup(wait_until(lambda: len(cluster.get_status()["spares"]) == len(spares), 30), "no spares")
    exit_code, output = cluster.run_tool("shard", "add", timeout_seconds=30)
    require_setup(exit_code == 0 or "report" in output, f"shard add printed {output}")
    return [] if exit_code == 0 else [output]


run_reproduction(reproduce, shard_count=2, controller_count=1)
