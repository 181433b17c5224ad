"""After `cluster up --topology` of this release, a machine can return to 0.6.0 while no group has switched.

Promise: docs/operations.md, "Restarts and upgrades": "You can return to the old binary only before the switch", and
docs/many-machines.md: "slotkv cluster down stops a machine's processes, and repeating cluster up starts those that have
stopped".

Trigger: the first of three machines is upgraded with `cluster down` and `cluster up`, and then returned in the same way
with the unchanged topology file. The control restarts that machine with 0.6.0 both times.
"""

import subprocess

from harness import IS_CONTROL, WORK_DIRECTORY, require_setup, run_reproduction
from upgrade_support import CURRENT_BINARY, get_release_binary, run_binary

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
TOPOLOGY = """shards = 1
memory = "256MiB"
base_port = 21000

[[machines]]
hosts = ["127.0.0.{1..3}"]
nodes = 1
controller = true
"""
TOPOLOGY_PATH = WORK_DIRECTORY / "cluster.toml"


def list_up_arguments(host):
    return ["cluster", "up", "--topology", TOPOLOGY_PATH, "--machine", host, "--dir", WORK_DIRECTORY / host, "--detach"]


def restart_machine(running_binary, next_binary):
    """Returns the exit code and the output of `cluster up` for the first host."""
    exit_code, output = run_binary(running_binary, "cluster", "down", "--dir", WORK_DIRECTORY / HOSTS[0])
    require_setup(exit_code == 0, f"cluster down failed: {output}")
    return run_binary(next_binary, *list_up_arguments(HOSTS[0]))


def reproduce(_cluster):
    previous_binary = get_release_binary("0_6")
    TOPOLOGY_PATH.write_text(TOPOLOGY)
    starts = [subprocess.Popen([previous_binary, *list_up_arguments(host)]) for host in HOSTS]
    require_setup(all(start.wait(90) == 0 for start in starts), "the cluster of 0.6.0 did not start")
    trial_binary = previous_binary if IS_CONTROL else CURRENT_BINARY
    exit_code, output = restart_machine(previous_binary, trial_binary)
    require_setup(exit_code == 0, f"the first restart failed: {output}")
    print(output)
    exit_code, output = restart_machine(trial_binary, previous_binary)
    print(output)
    return [] if exit_code == 0 else [f"cluster up of 0.6.0 exited with {exit_code} before any switch: {output}"]


run_reproduction(reproduce)
