"""A restore reports an undo that is refused, if its tag has grown beyond 32 MiB during the check of the undo.

The command verifies the start of that check, and reports its end. The script extends the check with an archive that is
read-only for 3 s. With --control, the tag grows before the restore, which is then refused and changes nothing.
"""

import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, require_setup, run_reproduction, wait_until
from leads_support import ARCHIVE_DIRECTORY, read_key, restore_to_time, start_archive, wait_until_archived

KEY = "{player:1}coins"
OPTIONS = ("--tag", "player:1", "--replace", "--without-marker")
VALUE_BYTES = 1 << 20


def remount_archive(mode: str) -> None:
    command = ["mount", "-o", f"remount,{mode}", ARCHIVE_DIRECTORY]
    require_setup(wait_until(lambda: subprocess.run(command, check=False).returncode == 0, 30), "the remount failed")


def write_values(cluster: Cluster, indexes: range) -> None:
    for index in indexes:
        cluster.write_key(f"{KEY}:{index}", os.urandom(VALUE_BYTES))


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    cluster.write_key(KEY, "restored")
    ARCHIVE_DIRECTORY.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", ARCHIVE_DIRECTORY], check=True)
    start_archive(cluster)
    restored_time = time.time()
    require_setup(wait_until_archived(cluster, restored_time), "the time is not archived")
    cluster.write_key(KEY, "present")
    write_values(cluster, range(34 if IS_CONTROL else 30))
    remount_archive("ro")
    with ThreadPoolExecutor() as executor:
        restore = executor.submit(restore_to_time, cluster, restored_time, *OPTIONS)
        time.sleep(3)
        write_values(cluster, range(30, 34))
        remount_archive("rw")
        exit_code, output = restore.result()
    print(output)
    undo = re.search(r"undo:.*--to-time (\S+)", output)
    if exit_code != 0 or not undo:
        require_setup(exit_code == 0 or read_key(cluster, KEY) == b"present", "a refused restore changed the tag")
        return []
    exit_code, output = cluster.run_tool("restore", "--dir", ARCHIVE_DIRECTORY, "--to-time", undo[1], *OPTIONS)
    return [] if exit_code == 0 else [f"the reported undo exited with {exit_code}: {output.splitlines()[-1]}"]


run_reproduction(reproduce, controller_count=1, memory="1GiB")
