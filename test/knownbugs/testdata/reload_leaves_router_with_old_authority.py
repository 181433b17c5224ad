"""After the documented replacement of the authority, a router's open TLS connections get UNAVAILABLE without end.

Promise: docs/security.md, "To reload, copy the changed files to every machine and run systemctl reload 'slotkv-*'", and
the row "replace the authority"; docs/router.md, "When you replace the authority or a password, treat routers like
nodes", and "It hides cutovers and failovers".

Trigger: the three steps of that row, each followed by the signal that the unit's ExecReload sends to the main process:
SIGHUP for nodes and controllers, and SIGUSR2 for the router. Then the nodes restart one at a time, as the page advises.
A client keeps using one TLS connection. --control sends SIGHUP to the router instead.

Cause: ExecReload of packaging/slotkv-router.service starts a new process, and TLS connections stay with the old one
(HandOver in internal/router/handover.go). That one reloads nothing on SIGUSR2 (serveSignals in
internal/router/process.go) and gets no later signal, so it trusts only the old authority. It also keeps each connection
that is in use, although it cannot reach any node (prepareHandover).
"""

import os
import shutil
import signal
import subprocess
import time

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    ROUTER_PORT,
    WORK_DIRECTORY,
    Cluster,
    ErrorReply,
    Process,
    require_setup,
    run_reproduction,
    wait_until,
)
from reports_support import TLSConnection, get_info_field

HOST = "127.0.0.1"
TLS_DIRECTORY, CLIENT_AUTHORITY = WORK_DIRECTORY / "tls", WORK_DIRECTORY / "client-ca.pem"
OBSERVATION_SECONDS = 20


class TLSCluster(Cluster):
    def run_tool(self, *arguments, **options):
        return super().run_tool(*arguments, "--tls-ca", CLIENT_AUTHORITY, **options)


class ReconnectingClient:
    """Keeps one connection until the router closes it."""

    def __init__(self):
        self.connection = TLSConnection(ROUTER_PORT, CLIENT_AUTHORITY)

    def increment_counter(self):
        try:
            self.connection = self.connection or TLSConnection(ROUTER_PORT, CLIENT_AUTHORITY)
            return self.connection.run_command("INCR", "counter")
        except OSError as error:
            self.connection = None
            return ErrorReply(error)


def create_authority(name):
    directory = WORK_DIRECTORY / name
    subprocess.run(
        [BINARY_DIRECTORY / "slotkv", "certs", "--dir", directory, "--hosts", HOST], check=True, capture_output=True
    )
    return directory


def install_credentials(issuer, trusted_authorities):
    shutil.copytree(issuer / "hosts" / HOST, TLS_DIRECTORY, dirs_exist_ok=True)
    for path in (TLS_DIRECTORY / "ca.pem", CLIENT_AUTHORITY):
        path.write_text("".join((authority / "ca.pem").read_text() for authority in trusted_authorities))


def reload_services(cluster):
    """Does what systemctl reload 'slotkv-*' does. The router's main process is the one that accepts connections."""
    probe = TLSConnection(ROUTER_PORT, CLIENT_AUTHORITY)
    main_pid = get_info_field(probe, "process_id")
    probe.close()
    for process in cluster.controllers + cluster.nodes:
        process.send_signal(signal.SIGHUP)
    os.kill(main_pid, signal.SIGHUP if IS_CONTROL else signal.SIGUSR2)
    time.sleep(2)


def reproduce(_):
    old_authority, new_authority = create_authority("old"), create_authority("new")
    install_credentials(old_authority, [old_authority])
    cluster = TLSCluster()
    for process in cluster.controllers + cluster.nodes:
        process.command += ["--tls-dir", TLS_DIRECTORY]
    cluster.start_cluster()
    router = Process(cluster, "router", [], ROUTER_PORT)
    router.command = [BINARY_DIRECTORY / "slotkv", "router", "--seed", ",".join(node.address for node in cluster.nodes)]
    router.command += ["--listen", router.address, "--tls-dir", TLS_DIRECTORY, "--tls-ca", TLS_DIRECTORY / "ca.pem"]
    router.start_process()
    client = require_setup(wait_until(ReconnectingClient, 30), "the router does not accept connections")
    require_setup(wait_until(lambda: client.increment_counter() == 1, 30), "the router does not serve")

    both_authorities = [old_authority, new_authority]
    for issuer, trusted in (
        (old_authority, both_authorities),
        (new_authority, both_authorities),
        (new_authority, [new_authority]),
    ):
        install_credentials(issuer, trusted)
        reload_services(cluster)
        client.increment_counter()
    for node in cluster.nodes:
        node.stop_process(signal.SIGTERM)
        node.start_process()
        time.sleep(1)
        require_setup(wait_until(cluster.is_healthy, 30), "the cluster did not become healthy")
    require_setup(
        not isinstance(ReconnectingClient().increment_counter(), ErrorReply), "a new connection is not served"
    )

    errors, deadline = [], time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        reply = client.increment_counter()
        if not isinstance(reply, ErrorReply):
            return []
        errors.append(reply)
        time.sleep(0.1)
    return [
        f"all {len(errors)} requests of {OBSERVATION_SECONDS} s failed on a healthy cluster, the last with: "
        f"{errors[-1]}"
    ]


run_reproduction(reproduce)
