"""A slot that has two owners since a forced recovery of 0.3.0 keeps both after the upgrade.

Cause: no rule can merge their writes. See journal/bugs/recovery/upgrade-deletes-writes-of-forced-shard.md.

--control runs only this release.
"""

import signal

from harness import IS_CONTROL, Cluster, compute_slot, require_setup, run_reproduction, wait_until
from upgrade_support import CURRENT_BINARY, get_release_binary, list_seeds, run_binary, start_release

KEY = "{b}wallet"


def reproduce(cluster: Cluster) -> list[str]:
    binary = CURRENT_BINARY if IS_CONTROL else get_release_binary("0_3")

    def run_until_success(*arguments: object) -> None:
        require_setup(wait_until(lambda: run_binary(binary, *arguments)[0] == 0, 60), f"{arguments} failed")

    start_release(cluster, binary)
    cluster.write_key(KEY, "old")
    source, destination = cluster.shards
    survivor = cluster.require_leader(KEY)
    survivor.stop_process(signal.SIGTERM)
    run_until_success("migrate", "--slots", compute_slot(KEY), "--to", 1, "--seed", list_seeds(cluster))
    cluster.write_key(KEY, "new")
    for node in source:
        node.stop_process()
    survivor.start_process()
    run_until_success("force-recovery", "--accept-data-loss", "--seed", survivor.address)
    for process in cluster.controllers + cluster.nodes:
        process.stop_process()
    for process in [*cluster.controllers, survivor, *destination]:
        process.command[0] = CURRENT_BINARY
        process.start_process()
    require_setup(cluster.find_leader(KEY, destination, 60), "the destination does not serve")
    require_setup(cluster.find_leader("{c}other", [survivor], 60), "the survivor does not serve")
    is_repaired = wait_until(lambda: survivor.run_command("GET", KEY) != b"old", 10)
    return [] if is_repaired else ["both shards serve the slot, with different values"]


run_reproduction(reproduce, shard_count=2, controller_count=1)
