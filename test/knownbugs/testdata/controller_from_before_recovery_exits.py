"""A controller whose directory predates `recover-controllers` exits at every start, instead of rejoining.

Cause: the recovery has formed another Raft group, and a replica never discards the log of another group.

--control empties that directory.
"""

import shutil

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    remove_durability_markers,
    require_setup,
    run_reproduction,
    wait_until,
)


def reproduce(cluster):
    cluster.start_cluster()
    returning, old_directory = cluster.controllers[0], WORK_DIRECTORY / "old"
    for controller in cluster.controllers:
        controller.stop_process()
    shutil.copytree(returning.directory, old_directory)
    for controller in cluster.controllers:
        shutil.rmtree(controller.directory)
        remove_durability_markers(controller.directory)
        controller.start_process()
    require_setup(wait_until(lambda: cluster.run_tool("recover-controllers")[0] == 0, 60), "the recovery failed")

    def count_voters():
        return sum(controller["is_voter"] for controller in cluster.get_status().get("controllers") or [])

    require_setup(wait_until(lambda: count_voters() == 3, 60), "a controller has no vote")
    returning.stop_process()
    shutil.rmtree(returning.directory)
    if not IS_CONTROL:
        old_directory.rename(returning.directory)
    returning.start_process()
    has_exited = wait_until(lambda: not returning.is_running(), 15)
    return [f"the controller has exited: {returning.read_log()[-400:]}"] if has_exited else []


if __name__ == "__main__":
    run_reproduction(reproduce)
