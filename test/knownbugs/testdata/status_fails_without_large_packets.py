"""`slotkv status` prints no report if the link of the controllers' leader drops large packets.

Trigger: a proxy stalls each connection to that leader at its first response of over 1,400 bytes.

Cause: heartbeats still pass, so the controllers keep their leader, and fetchStatus (internal/cli/status.go) uses the
direct status only if they have none.

--control forwards all responses.
"""

import contextlib
import socket
import threading

from harness import IS_CONTROL, require_setup, run_reproduction

MAX_PACKET_BYTES, PORT_OFFSET = 1400, 500
impaired_addresses = set()


def forward_bytes(source, destination, source_address):
    is_stalled = False
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            is_stalled |= source_address in impaired_addresses and len(data) > MAX_PACKET_BYTES
            if not is_stalled:
                destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener, controller):
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(("127.0.0.1", controller.port + PORT_OFFSET))
        except OSError:
            client.close()
            continue
        for arguments in ((client, server, None), (server, client, controller.address)):
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def reproduce(cluster):
    for controller in cluster.controllers:
        controller.command[controller.command.index("--listen") + 1] = f"127.0.0.1:{controller.port + PORT_OFFSET}"
        controller.command += ["--advertise", controller.address]
        listener = socket.create_server(("127.0.0.1", controller.port))
        threading.Thread(target=serve_proxy, args=(listener, controller), daemon=True).start()
    cluster.start_cluster()
    leaders = [member["address"] for member in cluster.get_status().get("controllers", []) if member["is_leader"]]
    require_setup(leaders, "the controllers have no leader")
    if not IS_CONTROL:
        impaired_addresses.update(leaders)
    _, output = cluster.run_tool("status", seed=cluster.nodes[0].address)
    return [] if "SHARD" in output else [f"status printed no report: {output}"]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
