"""Uploads on a limited link from a router to the nodes."""

import subprocess
import threading

from harness import ROUTER_PORT, Cluster, Connection


def start_limited_cluster(cluster: Cluster, megabits_per_second: int = 100) -> None:
    """Starts cluster and a router, and limits the traffic to the nodes' client ports in total."""
    subprocess.run("ip link set lo mtu 9000".split(), check=True)
    for node in cluster.nodes:
        node.mount_disk("size=2g")
    cluster.start_cluster()
    cluster.start_router()
    commands = [
        "qdisc add dev lo root handle 1: htb default 1",
        f"class add dev lo parent 1: classid 1:2 htb rate {megabits_per_second}mbit burst 100k quantum 60000",
        *(
            f"filter add dev lo parent 1: protocol ip u32 match ip dport {node.port} 0xffff flowid 1:2"
            for node in cluster.nodes
        ),
    ]
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


def start_writers(writer_count: int, value_bytes: int) -> None:
    """Each writer repeats a SET of value_bytes until the script ends."""

    def write_values(key: str) -> None:
        connection = Connection(ROUTER_PORT)
        while True:
            connection.run_command("SET", key, bytes(value_bytes))

    for index in range(writer_count):
        threading.Thread(target=write_values, args=(f"{value_bytes}-{index}",), daemon=True).start()
