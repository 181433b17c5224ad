"""The first start after an upgrade fails on a file system without free inodes.

Trigger: another program has taken all inodes, and the store has no spare files, as after release 0.3.0.

Cause: a start creates more files than the ballast files that the earlier release has left. That release deletes one
of its two when the disk is exhausted.

--control keeps the spare files.
"""

import contextlib
import itertools
import signal

from harness import IS_CONTROL, require_setup, run_reproduction, wait_until


def reproduce(cluster):
    node = cluster.nodes[0]
    node.mount_disk("size=400m,nr_inodes=2000")
    cluster.start_cluster()
    cluster.write_key("key", "value")
    store = node.directory / "store"
    require_setup(wait_until(lambda: list(store.glob("BALLAST-small-8")), 30), "the store has no spare files")
    node.stop_process(signal.SIGTERM)
    (store / "BALLAST-checkpoint").unlink(missing_ok=True)
    for kind in () if IS_CONTROL else ("metadata", "log", "small"):
        for path in store.glob(f"BALLAST-{kind}-*"):
            path.unlink()
    with contextlib.suppress(OSError):
        for index in itertools.count():
            (node.directory / f"foreign-{index}").touch()
    log_length = len(node.read_log())
    node.start_process()
    require_setup(
        wait_until(lambda: not node.is_running() or "opened the replica" in node.read_log()[log_length:], 60),
        "the node has neither started nor exited",
    )
    return [] if node.is_running() else [f"the node has exited: {node.read_log()[-300:]}"]


if __name__ == "__main__":
    run_reproduction(reproduce)
