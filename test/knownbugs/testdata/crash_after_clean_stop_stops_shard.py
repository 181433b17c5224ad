"""Beside a dead replica, a node that stopped cleanly never resumes if its next process is killed within its first
seconds, without any reboot.

Promise: docs/recovery.md, "A process crashed ... Start it again", and "A file there proves after a process restart that
the disk is current"; docs/design/replication.md, the durability marker needs only "an answer of the witness".
Trigger: one machine is dead and silent. Another node and the controllers' leader are restarted with SIGTERM. The node's
new process is killed 0.5 s after it has opened its replica. With --second-kill, the controllers keep running, and the
process after that is killed in the same way.
--control kills each process only after it has resumed.
Cause: the first process uses up the witness's token at its first probe, and removes the record only after the probe of
the silent voter has timed out. For the next process, evaluateCleanStop in internal/raft/core/clean_stop.go ignores the
valid durability marker.
"""

import re
import signal
import sys
import time

from harness import IS_CONTROL, require_setup, run_reproduction, wait_until
from leads_support import drop_packets

HAS_SECOND_KILL = "--second-kill" in sys.argv
TIMEOUT_SECONDS = 30
KILL_DELAY_SECONDS = 0.5


def fail_machine(node):
    """Drops all packets to and from the ports of node, and kills it."""
    ports = f"{{ {node.port}, {node.port + 1000} }}"
    drop_packets(f"tcp dport {ports}", f"tcp sport {ports}")
    node.stop_process()


def find_last_election_term(process):
    return max(map(int, re.findall(r"became the leader.*? term=(\d+)", process.read_log())), default=0)


def start_and_kill(cluster, node):
    open_count = node.read_log().count("opened the replica")
    log_length = len(node.read_log())
    node.start_process()
    require_setup(
        wait_until(lambda: node.read_log().count("opened the replica") > open_count, 30, 0.02), "the node did not start"
    )
    if open_count > 1:
        # The second process asks for the controllers' token only after a first round of probes.
        wait_until(lambda: "the replica is recovering" in node.read_log()[log_length:], 10, 0.02)
    time.sleep(KILL_DELAY_SECONDS)
    if IS_CONTROL:
        cluster.write_key("key", "value")
    node.stop_process()


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key("key", "value")
    dead_node, restarted_node, _ = cluster.nodes
    fail_machine(dead_node)
    cluster.write_key("key", "value")
    time.sleep(4)
    restarted_node.stop_process(signal.SIGTERM)
    print("recorded a clean stop:", "recorded a clean stop" in restarted_node.read_log())
    if not HAS_SECOND_KILL:
        controller = max(cluster.controllers, key=find_last_election_term)
        controller.stop_process(signal.SIGTERM)
        controller.start_process()
    # A witness that still leads would end the first probe at once.
    time.sleep(2)
    for _ in range(2 if HAS_SECOND_KILL else 1):
        start_and_kill(cluster, restarted_node)
    restarted_node.start_process()
    if cluster.find_leader("key", timeout_seconds=TIMEOUT_SECONDS):
        return []
    cluster.require_tool("trust-disks", "--no-disk-was-restored")
    cluster.require_leader()
    return [
        "after restarts of one process without a reboot, two running replicas had no leader for "
        f"{TIMEOUT_SECONDS} s, until trust-disks"
    ]


run_reproduction(reproduce)
