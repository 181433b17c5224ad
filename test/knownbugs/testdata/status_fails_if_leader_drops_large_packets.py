"""`slotkv status` prints nothing while the controllers' leader loses its large packets, although the shard serves.

Trigger: a proxy stalls each connection on which that leader answers with more than MAX_PACKET_BYTES at once.

Cause: its small heartbeats keep it the leader, and the command uses the nodes' own status only without a leader.

--control stalls no connection.
"""

import contextlib
import socket
import threading

from harness import IS_CONTROL, require_setup, run_reproduction

MAX_PACKET_BYTES, PROXY_PORT_OFFSET = 1200, 100
faulty_ports = set()


def copy_bytes(source, destination, source_port):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if source_port in faulty_ports and len(data) > MAX_PACKET_BYTES:
                return
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener, port):
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(("127.0.0.1", port + PROXY_PORT_OFFSET))
        except OSError:
            client.close()
            continue
        for arguments in ((client, server, None), (server, client, port)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def reproduce(cluster):
    for controller in cluster.controllers:
        controller.command[controller.command.index("--listen") + 1] = (
            f"127.0.0.1:{controller.port + PROXY_PORT_OFFSET}"
        )
        controller.command += ["--advertise", controller.address]
        listener = socket.create_server(("127.0.0.1", controller.port))
        threading.Thread(target=serve_proxy, args=(listener, controller.port), daemon=True).start()
    cluster.start_cluster()
    leaders = [record["address"] for record in cluster.get_status()["controllers"] if record["is_leader"]]
    leader_port = int(require_setup(leaders, "no controller leads")[0].split(":")[1])
    if not IS_CONTROL:
        faulty_ports.add(leader_port)
    _, output = cluster.run_tool("status", timeout_seconds=25)
    cluster.write_key("key", "value")
    return [] if "SHARD" in output else [f"status shows no shard: {output}"]


if __name__ == "__main__":
    run_reproduction(reproduce)
