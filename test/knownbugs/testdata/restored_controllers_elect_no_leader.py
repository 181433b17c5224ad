"""Controllers that are restored from copies never elect a leader.

Trigger: their machines have not rebooted since they last ran.
--control removes the durability markers, as a reboot does.
Cause: each log ends before its durability marker, so all three wait for a leader to rejoin.
"""

import shutil
import signal

from harness import IS_CONTROL, WORK_DIRECTORY, Cluster, remove_durability_markers, run_reproduction, wait_until


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    for controller in cluster.controllers:
        controller.stop_process(signal.SIGTERM)
    for controller in cluster.controllers:
        shutil.copytree(controller.directory, WORK_DIRECTORY / f"copy-{controller.port}")
        controller.start_process()
    wait_until(cluster.is_healthy, 30)
    cluster.require_tool("migrate", "--slots", "0-9", "--to", 1)
    for controller in cluster.controllers:
        controller.stop_process(signal.SIGTERM)
    for controller in cluster.controllers:
        if IS_CONTROL:
            remove_durability_markers(controller.directory)
        shutil.rmtree(controller.directory)
        shutil.copytree(WORK_DIRECTORY / f"copy-{controller.port}", controller.directory)
        controller.start_process()

    def migrate_slots() -> bool:
        return cluster.run_tool("migrate", "--slots", "10-19", "--to", 1, timeout_seconds=10)[0] == 0

    if wait_until(migrate_slots, 30):
        return []
    return ["the controllers have had no leader for 30 s"]


run_reproduction(reproduce, shard_count=2)
