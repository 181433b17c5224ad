"""`import files` exits with 0 although a shard lacks a script, if that shard's leader is cut off during the import.

Promise: docs/import.md: `import files` "loads keys and scripts". CHANGELOG.md lists as fixed that it "could omit
scripts".

Trigger: the file has scripts. While they load, the leader of one of three shards loses contact with all other nodes and
the controllers for 3 s, but not with the importer. The retry goes to a random node, so the script repeats this. The
control has no partition.

Cause: doOnEachShard (internal/operator/importer/broadcast.go) sends SCRIPT LOAD, which has no key, by the route of a
slot. After UNAVAILABLE, UNKNOWNOUTCOME or a network error, doAll (router.go) retries it at another seed, which may be
of any shard. That shard stores the script and answers, and doOnEachShard checks only that the shards' first slots are
unchanged.
"""

import hashlib
import subprocess
import time

from harness import (
    BASE_PORT,
    BINARY_DIRECTORY,
    IS_CONTROL,
    WORK_DIRECTORY,
    Connection,
    require_setup,
    run_reproduction,
    wait_until,
)
from import_support import connect_router, remove_progress

SCRIPT_COUNT, ATTEMPT_COUNT, PARTITION_SECONDS = 100, 14, 3
# The key is in shard 0.
KEY = "b"


def cut_off_from_peers(leader):
    """Each node runs with its client port as its group ID, which identifies its outgoing connections."""
    socket_lines = subprocess.run(["ss", "-tnpH"], capture_output=True, text=True, check=True).stdout.splitlines()
    local_ports = {line.split()[3].rsplit(":", 1)[1] for line in socket_lines if f"pid={leader.child.pid}," in line}
    matches = [
        f"tcp dport {{ {', '.join(local_ports - {str(leader.port)})} }}",
        f"tcp dport {leader.port + 1000}",
        f"tcp sport {leader.port + 1000}",
        f"meta skgid {leader.port} tcp dport {BASE_PORT}-{BASE_PORT + 2999}",
    ]
    rules = " ".join(f"{match} drop;" for match in matches)
    table = f"table inet partition {{ chain output {{ type filter hook output priority 0; {rules} }}; }}"
    subprocess.run(["nft", table], check=True)
    time.sleep(PARTITION_SECONDS)
    subprocess.run(["nft", "delete table inet partition"], check=True)


def write_script_file(path, attempt):
    """Writes an RDB file with one copy of each script, as the export of one shard has, and returns their digests.

    The scripts are long, so that the importer spends most of its time in SCRIPT LOAD.
    """
    statements = b"local total = 0 " + b"total = total + #ARGV " * 2000
    bodies = [statements + b"return %d" % (attempt * SCRIPT_COUNT + index) for index in range(SCRIPT_COUNT)]
    records = [b"\xfa\x03lua\x80" + len(body).to_bytes(4, "big") + body for body in bodies]
    path.write_bytes(b"REDIS0009" + b"".join(records) + b"\xff" + bytes(8))
    return [hashlib.sha1(body).hexdigest() for body in bodies]


def reproduce(cluster):
    for node in cluster.nodes:
        node.command = ["setpriv", "--regid", str(node.port), "--clear-groups", *node.command]
    cluster.start_cluster()
    client, file_path = connect_router(cluster), WORK_DIRECTORY / "scripts.rdb"
    for attempt in range(ATTEMPT_COUNT):
        require_setup(client.run_command("SCRIPT", "FLUSH") == "OK", "SCRIPT FLUSH failed")
        digests, leader = write_script_file(file_path, attempt), cluster.require_leader(KEY)
        connection = Connection(leader.port)
        arguments = [BINARY_DIRECTORY / "slotkv", "import", "files", "--seed", leader.address, file_path]
        importer = subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        while (
            sum(connection.run_command("SCRIPT", "EXISTS", *digests)) < SCRIPT_COUNT // 10 and importer.poll() is None
        ):
            time.sleep(0.002)
        if not IS_CONTROL:
            cut_off_from_peers(leader)
        output = remove_progress(importer.communicate(timeout=90)[0])
        require_setup(wait_until(cluster.is_healthy, 60), "the cluster did not become healthy")
        leader = cluster.require_leader(KEY)
        flags = leader.run_command("SCRIPT", "EXISTS", *digests)
        missing = [digest for digest, flag in zip(digests, flags, strict=True) if flag == 0]
        print(
            f"attempt {attempt}: exit code {importer.returncode}, {len(missing)} missing scripts, {output}", flush=True
        )
        if importer.returncode == 0 and missing:
            reply = leader.run_command("EVALSHA", missing[0], 1, KEY)
            return [f"the import exited with 0, and shard 0 lacks {len(missing)} of {SCRIPT_COUNT} scripts: {reply}"]
    return []


run_reproduction(reproduce, shard_count=3)
