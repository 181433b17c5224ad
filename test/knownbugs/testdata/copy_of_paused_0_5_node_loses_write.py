"""A copy of a paused node of 0.5.0 acknowledges a write, which is lost when the original resumes.

Trigger: the copy runs as in a second container, with the same path, /dev/shm and advertised addresses.
Cause: 0.5.0 does not lock its durability marker. See journal/bugs/replication/marker-proves-copy-of-paused-node.md.

--control runs only this release, whose copy acknowledges no write.
"""

import shutil
import signal
import subprocess

from disk_support import check_new_value
from harness import IS_CONTROL, WORK_DIRECTORY, Cluster, Process, run_reproduction, wait_until
from upgrade_support import CURRENT_BINARY, get_release_binary, start_release

COPY_PORT = 24000


def start_copy(cluster: Cluster, node: Process) -> Process:
    """Starts a copy of node with this release, and redirects new connections from the peer port of node to it."""
    peer_port = node.port + 1000
    rules = f"""add table ip copy
        add chain ip copy output {{ type nat hook output priority -100; }}
        add rule ip copy output tcp dport {peer_port} redirect to :{COPY_PORT + 1}
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    copy = Process(cluster, "copy", [], COPY_PORT)
    shutil.copytree(node.directory, WORK_DIRECTORY / "copy")
    copy.command = ["unshare", "--mount", "sh", "-c", f'mount --bind {copy.directory} {node.directory} && exec "$@"']
    copy.command += ["sh", CURRENT_BINARY, *node.command[1:], "--listen", copy.address, "--advertise", node.address]
    copy.command += ["--peer-listen", f"127.0.0.1:{COPY_PORT + 1}", "--peer-advertise", f"127.0.0.1:{peer_port}"]
    copy.start_process()
    return copy


def reproduce(cluster: Cluster) -> list[str]:
    start_release(cluster, CURRENT_BINARY if IS_CONTROL else get_release_binary("0_5"))
    cluster.write_key("key", "old")
    cluster.require_tool("verify")
    paused, lagging, dead = cluster.nodes
    lagging.stop_process()
    dead.stop_process()
    paused.send_signal(signal.SIGSTOP)
    copy = start_copy(cluster, paused)
    dead.start_process()
    if not wait_until(lambda: any(node.run_command("SET", "key", "new") == "OK" for node in (dead, copy)), 30):
        return []
    dead.stop_process()
    copy.stop_process()
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    paused.send_signal(signal.SIGCONT)
    lagging.start_process()
    return check_new_value(cluster)


run_reproduction(reproduce, controller_count=1)
