"""With one controller on the host of several labelled machines, `ok-to-stop --machine` refuses each of them.

Trigger: one controller, and three nodes with different --machine labels on its host.

Cause: internal/controller/stop_check.go, listMachineProcesses, adds a host's only controller to every machine of
that host.

With --control, the host has three controllers.
"""

from harness import IS_CONTROL, run_reproduction


def reproduce(cluster):
    cluster.start_cluster()
    exit_code, output = cluster.run_tool("ok-to-stop", "--machine", "machine-1", "--timeout", "10s")
    return [output.splitlines()[-1]] if exit_code != 0 and "the group of controllers" in output else []


if __name__ == "__main__":
    run_reproduction(reproduce, controller_count=3 if IS_CONTROL else 1)
