"""A host's former certificate and key still let a node join after `slotkv certs` has replaced them everywhere.

Cause: there is no revocation list. See journal/security-defaults.md.

--control gives the node a certificate of another authority.
"""

import shutil
import subprocess
from pathlib import Path

from harness import BINARY_DIRECTORY, IS_CONTROL, WORK_DIRECTORY, Cluster, require_setup, run_reproduction, wait_until
from limits_support import DEFAULT_ROLES, SECRETS_DIRECTORY, USERS_PATH, reload_users, start_secured_cluster


def issue_certificate(directory: Path) -> Path:
    subprocess.run([BINARY_DIRECTORY / "slotkv", "certs", "--dir", directory, "--hosts", "127.0.0.1"], check=True)
    return directory / "hosts" / "127.0.0.1"


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def reproduce(cluster: Cluster) -> list[str]:
    start_secured_cluster(cluster)
    former_directory = shutil.copytree(SECRETS_DIRECTORY / "hosts" / "127.0.0.1", WORK_DIRECTORY / "former")
    require_setup(read_files(issue_certificate(SECRETS_DIRECTORY)) != read_files(former_directory), "no renewal")
    reload_users(cluster, DEFAULT_ROLES)
    require_setup(wait_until(lambda: "reloaded" in cluster.controllers[0].read_log(), 60), "no reload")
    node = cluster.add_node("machine-3")
    tls_directory = issue_certificate(WORK_DIRECTORY / "other") if IS_CONTROL else former_directory
    node.command += ["--tls-dir", tls_directory, "--users-file", USERS_PATH, "--plaintext-clients"]
    node.start_process()
    has_joined = wait_until(lambda: cluster.get_status()["spares"], 30)
    return ["a node with the former certificate has joined"] if has_joined else []


run_reproduction(reproduce, controller_count=1)
