"""A loopback connection that precedes a router's first contact with the cluster has no limits before AUTH, for good.

Promise: docs/security.md, "A new connection has 10 s to authenticate"; docs/design/clients.md, until then a client may
send "at most 10 arguments of 1 KiB each and 4 KiB in all".
Trigger: the router starts before the nodes, as at a boot, and a client connects. With --control it connects afterwards.
Cause: resetAuthentication (internal/router/authentication.go) gives such a connection the limits of an authenticated
one and no timer, and nothing revisits it when fetchAnonymousRole learns that the cluster has users.
"""

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    ROUTER_PORT,
    Connection,
    Process,
    require_setup,
    run_reproduction,
    wait_until,
)
from limits_support import connect_as, start_secured_cluster


def reproduce(cluster):
    router = Process(cluster, "router", [], ROUTER_PORT)
    router.command = [
        BINARY_DIRECTORY / "slotkv",
        "router",
        "--seed",
        cluster.nodes[0].address,
        "--listen",
        router.address,
    ]
    router.start_process()
    connection = require_setup(wait_until(lambda: Connection(router.port), 30), "the router does not listen")
    start_secured_cluster(cluster)
    require_setup(wait_until(lambda: "has reached the cluster" in router.read_log(), 30), "the router is not ready")
    require_setup(connect_as(router.port, "game").run_command("EXISTS", "key") == 0, "the router does not serve")
    if IS_CONTROL:
        connection = Connection(router.port)
    connection.socket.settimeout(20)
    try:
        connection.socket.sendall(b"*2\r\n$4\r\nAUTH\r\n$30000000\r\n" + b"x" * 29_000_000)
        while connection.socket.recv(1000):
            pass
    except TimeoutError:
        memory = [
            line for line in connect_as(router.port, "game").run_command("INFO").split() if b"mem_clients" in line
        ]
        return [f"the connection is open without AUTH after 20 s, and the router has {memory[0].decode()}"]
    except OSError:
        pass
    return []


run_reproduction(reproduce)
