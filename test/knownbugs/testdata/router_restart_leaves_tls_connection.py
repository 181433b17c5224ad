"""After SIGUSR2, a TLS connection stays with the old process of a router.

Cause: crypto/tls cannot continue a connection in another process. See journal/router-restarts-and-storms.md.

--control uses no TLS.
"""

import signal
import subprocess

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    ROUTER_PORT,
    WORK_DIRECTORY,
    Cluster,
    Connection,
    Process,
    require_setup,
    run_reproduction,
    wait_until,
)
from reports_support import TLSConnection, get_info_field, open_connection

OBSERVED_SECONDS = 10


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    binary, directory = BINARY_DIRECTORY / "slotkv", WORK_DIRECTORY / "certs"
    subprocess.run([binary, "certs", "--dir", directory, "--hosts", "127.0.0.1"], check=True, capture_output=True)
    router = Process(cluster, "router", [], ROUTER_PORT)
    router.command = [binary, "router", "--seed", cluster.nodes[0].address, "--listen", router.address]
    router.command += [] if IS_CONTROL else ["--tls-dir", directory / "hosts" / "127.0.0.1"]
    router.start_process()

    def connect_client() -> Connection:
        return open_connection() if IS_CONTROL else TLSConnection(ROUTER_PORT, directory / "ca.pem")

    def is_replaced(connection: Connection) -> bool:
        return get_info_field(connection, "process_id") != router.child.pid

    connection = require_setup(wait_until(connect_client, 60), "the router does not listen")
    require_setup(wait_until(lambda: connection.run_command("EXISTS", "key") == 0, 60), "the router does not serve")
    router.send_signal(signal.SIGUSR2)
    require_setup(wait_until(lambda: is_replaced(connect_client()), 60), "no new process accepts connections")
    if wait_until(lambda: is_replaced(connection), OBSERVED_SECONDS):
        return []
    require_setup(not is_replaced(connection), "the connection moved late")
    return [f"the old process still serves a connection {OBSERVED_SECONDS} s after its successor has started"]


run_reproduction(reproduce, controller_count=1)
