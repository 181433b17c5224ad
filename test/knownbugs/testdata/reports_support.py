"""A router, spares and an archive for the reproductions in this directory."""

import datetime
import json
import os
import signal
import socket
import ssl
import time

from harness import (
    BINARY_DIRECTORY,
    ROUTER_PORT,
    WORK_DIRECTORY,
    Connection,
    Process,
    require_setup,
    wait_until,
)

ARCHIVE_DIRECTORY = WORK_DIRECTORY / "archive"


def start_router(cluster):
    """Returns the router once it has served a read."""
    router = Process(cluster, "router", [], ROUTER_PORT)
    seeds = ",".join(node.address for node in cluster.nodes)
    router.command = [BINARY_DIRECTORY / "slotkv", "router", "--seed", seeds, "--listen", router.address]
    router.start_process()
    require_setup(wait_until(lambda: router.run_command("EXISTS", "absent") == 0, 60), "the router does not serve")
    return router


def open_connection(port=ROUTER_PORT, timeout_seconds=30):
    """Returns a connection with a library name, which gets the standard forms of errors."""
    connection = Connection(port, timeout_seconds)
    connection.run_command("CLIENT", "SETINFO", "LIB-NAME", "reproduction")
    return connection


class TLSConnection(Connection):
    """Is open_connection with TLS, and trusts the certificates in authority_path."""

    def __init__(self, port, authority_path):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(authority_path)
        self.socket = context.wrap_socket(
            socket.create_connection(("127.0.0.1", port), 10), server_hostname="127.0.0.1"
        )
        self.reader = self.socket.makefile("rb")
        self.run_command("CLIENT", "SETINFO", "LIB-NAME", "reproduction")


def get_info_field(connection, name):
    return int(connection.run_command("INFO").split(f"\n{name}:".encode())[1].split()[0])


def is_process_running(pid):
    try:
        with open(f"/proc/{pid}/stat") as file:
            return file.read().rsplit(")", 1)[1].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def restart_router(connection, timeout_seconds=15):
    """Sends SIGUSR2 to the process that serves connection, and returns whether it has exited within timeout_seconds."""
    pid = get_info_field(connection, "process_id")
    os.kill(pid, signal.SIGUSR2)
    return bool(wait_until(lambda: not is_process_running(pid), timeout_seconds, 0.02))


def start_spares(cluster, machines):
    """Starts one spare on each of machines, and returns them once they have registered."""
    spares = [cluster.add_node(machine) for machine in machines]
    for spare in spares:
        spare.start_process()

    def have_registered():
        registered = {spare["client_address"] for spare in cluster.get_status()["spares"] if spare["map_version"]}
        return registered >= {spare.address for spare in spares}

    require_setup(wait_until(have_registered, 30), "the spares did not register")
    return spares


def format_time(unix_seconds):
    return datetime.datetime.fromtimestamp(unix_seconds, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def get_archive_status(cluster):
    """Returns the exit code and the report of 'slotkv archive status'."""
    exit_code, output = cluster.run_tool("archive", "status", "--json")
    return exit_code, json.loads(output or "{}")


def list_restorable_ranges(cluster):
    """Returns the first and the last Unix time of each restorable range."""
    ranges = get_archive_status(cluster)[1].get("restorable") or []
    return [
        tuple(datetime.datetime.fromisoformat(bounds[name]).timestamp() for name in ("first", "last"))
        for bounds in ranges
    ]


def wait_until_archived(cluster, timeout_seconds=60):
    """Returns the restorable ranges once the last one reaches the time of the call, or None after timeout_seconds."""
    called_at = time.time()

    def read_ranges():
        ranges = list_restorable_ranges(cluster)
        return ranges if ranges and ranges[-1][1] > called_at else None

    return wait_until(read_ranges, timeout_seconds, 0.5)


def restore_to_time(cluster, unix_seconds, *options, **tool_options):
    """Returns the exit code and the output of 'slotkv restore'."""
    arguments = ("restore", "--dir", ARCHIVE_DIRECTORY, "--to-time", format_time(unix_seconds), *options)
    return cluster.run_tool(*arguments, **tool_options)
