"""Whoever can read a data directory or a backup can read its values, and the secret key of the archive's bucket.

Cause: slotkv has no encryption at rest. See journal/security-defaults.md.

--control searches for a value and a secret key that the cluster has never received.
"""

import os
import subprocess
from pathlib import Path

from harness import IS_CONTROL, WORK_DIRECTORY, Cluster, require_setup, run_reproduction, wait_until

VALUE, SECRET_KEY = os.urandom(32), os.urandom(16).hex()
S3_ADDRESS = "127.0.0.1:25000"


def start_bucket_archive(cluster: Cluster) -> None:
    (WORK_DIRECTORY / "minio" / "bucket").mkdir(parents=True)
    os.environ.update(MINIO_ROOT_USER="slotkv", MINIO_ROOT_PASSWORD=SECRET_KEY, MINIO_UPDATE="off", MINIO_BROWSER="off")
    os.environ.update(AWS_ACCESS_KEY_ID="slotkv", AWS_SECRET_ACCESS_KEY=SECRET_KEY)
    options = ["--address", S3_ADDRESS, "--certs-dir", WORK_DIRECTORY / "certificates"]
    subprocess.Popen(["minio", "server", "--quiet", *options, WORK_DIRECTORY / "minio"], stderr=subprocess.DEVNULL)
    arguments = ("archive", "start", "--dir", "s3://bucket/archive", "--s3-endpoint", f"http://{S3_ADDRESS}")
    require_setup(wait_until(lambda: cluster.run_tool(*arguments)[0] == 0, 60), "the archive did not start")


def contains_bytes(directory: Path, secret: bytes) -> bool:
    return any(secret in path.read_bytes() for path in directory.rglob("*") if path.is_file())


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    cluster.write_key("key", VALUE)
    cluster.require_tool("backup", "--dir", WORK_DIRECTORY / "backup")
    start_bucket_archive(cluster)
    leader = cluster.require_leader()
    for process in cluster.nodes + cluster.controllers:
        process.stop_process()
    searches = {
        "a data directory has a value in plain text": (leader.directory, VALUE),
        "a backup has a value in plain text": (WORK_DIRECTORY / "backup", VALUE),
        "a controller has the secret key in plain text": (cluster.controllers[0].directory, SECRET_KEY.encode()),
    }
    return [
        name for name, (path, secret) in searches.items() if contains_bytes(path, secret[:: -1 if IS_CONTROL else 1])
    ]


run_reproduction(reproduce, controller_count=1)
