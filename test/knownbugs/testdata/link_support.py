"""Faults of the link between routers and a node."""

import contextlib
import socket
import subprocess
import threading
import time
from collections.abc import Callable

from harness import Connection, Process

PROXY_PORT_OFFSET = 3000


def limit_link(port: int, megabits_per_second: int) -> None:
    """Limits the traffic that leaves port."""
    for command in (
        "qdisc add dev lo root handle 1: htb default 1",
        f"class add dev lo parent 1: classid 1:2 htb rate {megabits_per_second}mbit quantum 60000",
        f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:2",
    ):
        subprocess.run(["tc", *command.split()], check=True)


def time_large_reply(port: int, tag: str) -> float:
    """Returns the duration of a transaction that writes and reads the value of tag, or 0 if it has failed."""
    connection, started_at = Connection(port), time.monotonic()
    reply = connection.run_pipeline([["MULTI"], ["INCR", f"{{{tag}}}count"], ["GET", tag], ["EXEC"]])[-1]
    connection.close()
    return time.monotonic() - started_at if isinstance(reply, list) else 0


def intercept_requests(node: Process, should_forward: Callable[[bytes], bool]) -> None:
    """Makes node, which must not have started, advertise a proxy. should_forward sees each read of requests first."""
    proxy_port = node.port + PROXY_PORT_OFFSET
    node.command += ["--advertise", f"127.0.0.1:{proxy_port}"]
    listener = socket.create_server(("127.0.0.1", proxy_port))

    def copy_stream(source: socket.socket, destination: socket.socket, is_request: bool) -> None:
        with source, contextlib.suppress(OSError):
            while (data := source.recv(1 << 20)) and (not is_request or should_forward(data)):
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections() -> None:
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", node.port))
            except OSError:
                client.close()
                continue
            for arguments in ((client, server, True), (server, client, False)):
                threading.Thread(target=copy_stream, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
