"""A drain is refused for lack of a standby, although one runs at the address of a replaced controller.

Cause: see journal/bugs/controllers/drain-hides-retired-standby.md. --control gives the standby another port.
"""

import shutil

from harness import IS_CONTROL, Cluster, require_setup, run_reproduction, wait_until
from outages_support import start_standby


def reproduce(cluster: Cluster) -> list[str]:
    for index, controller in enumerate(cluster.controllers):
        controller.command += ["--machine", f"controller-machine-{index}"]
    cluster.start_cluster()
    replaced, _, kept = cluster.controllers
    successor = start_standby(cluster, 23003, "controller-machine-3", kept)
    arguments = ("controller", "replace", replaced.address, "--with", successor.address)
    require_setup(wait_until(lambda: cluster.run_tool(*arguments)[0] == 0, 60), "the controller was not replaced")
    replaced.stop_process()
    shutil.rmtree(replaced.directory)
    standby = start_standby(cluster, 23004 if IS_CONTROL else replaced.port, "controller-machine-4", kept)

    def drain_machine() -> tuple[int, str] | None:
        """Returns the exit code and output of a drain that has succeeded, or whose refusal names the standby."""
        exit_code, output = cluster.run_tool("machine", "drain", "controller-machine-1")
        return (exit_code, output) if exit_code == 0 or f"--with {standby.address}" in output else None

    exit_code, output = require_setup(wait_until(drain_machine, 60, 1), "the controllers did not hear the standby")
    return [f"the drain exited with {exit_code}: {output.splitlines()[-1]}"] if exit_code else []


run_reproduction(reproduce)
