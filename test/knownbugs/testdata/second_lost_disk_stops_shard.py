"""A shard that loses a second disk while its first emptied replica rejoins stays down, although one store is intact.

Cause: the survivor cannot know whether the two lost disks had committed an entry that it lacks.

--control loses the second disk after the first replica has its vote again.
"""

import shutil

from harness import IS_CONTROL, require_setup, run_reproduction, wait_until


def erase_disk(node):
    node.stop_process()
    shutil.rmtree(node.directory)


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key("key", "value")
    first, second, _ = cluster.nodes
    erase_disk(first)
    if IS_CONTROL:
        first.start_process()
        require_setup(wait_until(lambda: "joined the group as a learner" in first.read_log(), 60), "no rejoin")
        require_setup(wait_until(cluster.is_healthy, 60), "the first replica got no vote")
    erase_disk(second)
    first.start_process()
    second.start_process()
    return [] if cluster.find_leader("key", timeout_seconds=20) else ["no node serves the shard after 20 s"]


run_reproduction(reproduce, controller_count=1)
