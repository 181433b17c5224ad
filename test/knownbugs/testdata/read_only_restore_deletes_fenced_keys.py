"""A read-only restore deletes, without a marker, the keys of slots that a killed restore has only fenced.

A prune then deletes its backup. --control leaves out the killed restore.
"""

import fcntl
import os
import subprocess
import time

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    WORK_DIRECTORY,
    ErrorReply,
    compute_slot,
    require_setup,
    run_reproduction,
    wait_until,
)

# The first fence request covers this slot.
KEY = next(key for index in range(999) if compute_slot(key := f"{{{index}}}") < 1000)


def kill_restore_after(cluster, directory, prefix):
    command = [
        BINARY_DIRECTORY / "slotkv",
        "restore",
        "--dir",
        directory,
        "--replace",
        "--seed",
        cluster.nodes[0].address,
    ]
    lines = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as restore:
        for line in restore.stdout:
            lines.append(line)
            if line.startswith(prefix):
                restore.kill()
    print(lines)
    return any(line.startswith(prefix) for line in lines)


def reproduce(cluster):
    cluster.start_cluster()
    parent, mount_point = WORK_DIRECTORY / "backups", WORK_DIRECTORY / "mount"
    for index in range(40):
        cluster.write_key(f"{KEY}{index}", os.urandom(500_000))
    for name in ("good", "present"):
        cluster.write_key(KEY, name)
        cluster.require_tool("backup", "--dir", parent / name)
    leader = cluster.require_leader(KEY)
    mount_point.mkdir()
    subprocess.run(["mount", "-o", "bind,ro", parent, mount_point], check=True)
    if not IS_CONTROL:
        # This pipe holds 6 more writes, so the progress output blocks between the fence and the deletions.
        _, pipe = os.pipe2(os.O_DIRECT)
        fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 8 * 4096)
        os.write(pipe, bytes(2 * 4096))
        command = [
            BINARY_DIRECTORY / "slotkv",
            "restore",
            "--dir",
            parent / "present",
            "--replace",
            "--seed",
            leader.address,
        ]
        restore = subprocess.Popen(command, stdout=pipe, stderr=pipe)
        require_setup(wait_until(lambda: isinstance(leader.run_command("GET", KEY), ErrorReply), 10), "no fence")
        restore.kill()
    time.sleep(2)
    require_setup(b"keys=41," in leader.run_command("INFO", "keyspace"), "the first restore has deleted keys")
    print(
        "before:", leader.run_command("INFO", "keyspace"), leader.run_command("DBSIZE"), leader.run_command("GET", KEY)
    )
    if not kill_restore_after(cluster, mount_point / "good", "clear: 100%"):
        return []
    time.sleep(2)
    print("after:", leader.run_command("INFO", "keyspace"))
    subprocess.run([BINARY_DIRECTORY / "slotkv", "backup", "prune", "--dir", parent, "--keep", "1"], check=True)
    exit_code, output = cluster.run_tool("restore", "--dir", mount_point / "good", "--replace")
    print(
        "the first restore's repetition exits with",
        cluster.run_tool("restore", "--dir", parent / "present", "--replace")[0],
    )
    return [f"keys were deleted without a marker; the repetition exits with {exit_code}: {output}"]


run_reproduction(reproduce)
