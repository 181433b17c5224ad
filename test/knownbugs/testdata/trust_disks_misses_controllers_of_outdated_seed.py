"""`trust-disks` does not resume the controllers if its seed knows none of those that run.

Trigger: the seed is down while two controllers are replaced. The third dies, and the power fails.

Cause: see journal/bugs/recovery/trust-disks-omits-new-controller.md. --control replaces only one controller.
"""

from harness import IS_CONTROL, Cluster, Process, remove_durability_markers, require_setup, run_reproduction, wait_until
from outages_support import start_standby

OBSERVED_SECONDS = 15


def replace_controller(cluster: Cluster, index: int) -> None:
    replaced = cluster.controllers[index]
    standby = start_standby(cluster, replaced.port + 3, f"controller-machine-{index}", cluster.controllers[2])
    arguments = ("controller", "replace", replaced.address, "--with", standby.address)
    require_setup(wait_until(lambda: cluster.run_tool(*arguments)[0] == 0, 60), f"{replaced.address} was not replaced")
    replaced.stop_process()
    cluster.controllers[index] = standby


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    outdated_seed, *informed_nodes = cluster.nodes
    outdated_seed.stop_process()
    for index in range(1 if IS_CONTROL else 2):
        replace_controller(cluster, index)
    for process in cluster.controllers + cluster.nodes:
        process.stop_process()
        remove_durability_markers(process.directory)
    for process in cluster.controllers[:2] + cluster.nodes:
        process.start_process()

    def resume_controllers(seed: Process) -> bool:
        print(cluster.run_tool("trust-disks", "--no-disk-was-restored", seed=seed.address)[1])
        return cluster.run_tool("settings", seed=informed_nodes[0].address, timeout_seconds=3)[0] == 0

    cluster.require_leader()
    if wait_until(lambda: resume_controllers(outdated_seed), OBSERVED_SECONDS):
        return []
    require_setup(wait_until(lambda: resume_controllers(informed_nodes[0]), 60), "an informed seed failed too")
    return [f"the controllers had no leader after {OBSERVED_SECONDS} s of trust-disks, until it got another seed"]


run_reproduction(reproduce)
