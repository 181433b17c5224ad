"""After an upgrade from 0.4.0, a shard's only running store serves without a comparison.

Trigger: one replica stays down, and another has lost its store. --control keeps that store.
Cause: no local check can verify it. See journal/bugs/storage/unverified-leader-serves-beside-other-stores.md.
"""

import json
import shutil
import signal

from harness import IS_CONTROL, Cluster, require_setup, run_reproduction, wait_until
from upgrade_support import CURRENT_BINARY, get_previous_binary, list_seeds, restart_process, run_binary, start_release


def truncate_logs(cluster: Cluster) -> None:
    """Rebuilds each replica from a snapshot, so that no store can be replayed from its log."""

    def is_healthy() -> bool:
        exit_code, output = run_binary(get_previous_binary(), "status", "--json", "--seed", list_seeds(cluster))
        return exit_code == 0 and not json.loads(output)["warnings"]

    for node in cluster.nodes:
        require_setup(wait_until(is_healthy, 60), "the cluster did not become healthy")
        node.stop_process(signal.SIGTERM)
        shutil.rmtree(node.directory)
        node.log_path.unlink()
        node.start_process()
        require_setup(wait_until(lambda node=node: "as a learner" in node.read_log(), 60), "no rejoin")
    require_setup(wait_until(is_healthy, 60), "the cluster did not become healthy")


def reproduce(cluster: Cluster) -> list[str]:
    start_release(cluster, get_previous_binary())
    cluster.write_key("key", "value")
    truncate_logs(cluster)
    for node in cluster.nodes:
        node.stop_process(signal.SIGTERM)
    intact, emptied, _ = cluster.nodes
    if not IS_CONTROL:
        (emptied.directory / "REBUILD").touch()
    for node in (intact, emptied):
        restart_process(node, CURRENT_BINARY)
    log = cluster.require_leader().read_log()
    return ["the leader serves from an unverified store"] if "serving from an unverified store" in log else []


run_reproduction(reproduce, controller_count=1)
