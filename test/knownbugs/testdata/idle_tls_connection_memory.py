"""Idle TLS connections take a node beyond --memory once each has sent one larger request.

Trigger: 10,000 TLS connections to a node with --memory 256MiB, whose limit is 13,107. One after another, each sends
one ECHO of 60 KB and then stays idle. A pipeline of that size has the same effect.

Cause: crypto/tls keeps its input buffer at the largest size that it has had, and internal/server/server.go estimates
12 KiB for TLS.

--control sends 60 bytes.
"""

import concurrent.futures
import os
import resource
import ssl
import subprocess
import time

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    WORK_DIRECTORY,
    Connection,
    require_setup,
    run_reproduction,
    wait_until,
)

CONNECTION_COUNT, MAX_SECONDS, FILE_LIMIT = 10_000, 100, 16384


def reproduce(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))
    os.chdir(WORK_DIRECTORY)
    for arguments in (
        "certs --dir secrets --hosts 127.0.0.1",
        "users set admin --role operator --users-file users.toml --password-file password",
    ):
        subprocess.run([BINARY_DIRECTORY / "slotkv", *arguments.split()], stdout=subprocess.DEVNULL, check=True)
    for process in cluster.controllers + cluster.nodes:
        process.command += ["--users-file", "users.toml", "--tls-dir", "secrets/hosts/127.0.0.1"]
        process.start_process()
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls_context.load_verify_locations("secrets/ca.pem")
    node, password = cluster.nodes[0], (WORK_DIRECTORY / "password").read_text().strip()

    def open_connection():
        connection = Connection(node.port, tls_context=tls_context)
        require_setup(connection.run_command("AUTH", "admin", password) == "OK", "AUTH failed")
        connection.run_command("ECHO", b"x" * (60 if IS_CONTROL else 60_000))
        return connection

    connections, deadline = [], time.monotonic() + MAX_SECONDS
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        while len(connections) < CONNECTION_COUNT and time.monotonic() < deadline:
            connections += executor.map(
                lambda _: require_setup(wait_until(open_connection, 60), "the node accepts no connection"), range(200)
            )
    time.sleep(5)
    print(len(connections), "idle connections")
    return node.check_memory("VmRSS", 1.1)


if __name__ == "__main__":
    run_reproduction(reproduce)
