"""A restore that brings back a tag with over 250,000 keys reports an undo time, but that undo is refused.

The check of the undo covers the data that it would write, and not the keys that it would delete.
With --control, the tag has 10,000 keys.
"""

import re
import time

from harness import IS_CONTROL, Cluster, require_setup, run_reproduction
from leads_support import ARCHIVE_DIRECTORY, read_key, restore_to_time, start_archive, wait_until_archived

OPTIONS = ("--tag", "guild:1", "--replace")
WALLET_KEY = "{guild:1}wallet"
BATCH_KEY_COUNT = 2000
KEY_COUNT = 10_000 if IS_CONTROL else 252_000


def run_on_all_keys(cluster: Cluster, command: str, *suffix: str) -> None:
    leader = cluster.require_leader(WALLET_KEY)
    for first in range(0, KEY_COUNT, BATCH_KEY_COUNT):
        indexes = range(first, first + BATCH_KEY_COUNT)
        reply = leader.run_command(command, *[part for index in indexes for part in (f"{{guild:1}}{index}", *suffix)])
        require_setup(reply in ("OK", BATCH_KEY_COUNT), f"{command} failed: {reply}")


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    cluster.write_key(WALLET_KEY, "old")
    run_on_all_keys(cluster, "MSET", "1")
    start_archive(cluster)
    restored_time = time.time()
    require_setup(wait_until_archived(cluster, restored_time), "the time is not archived")
    run_on_all_keys(cluster, "DEL")
    cluster.write_key(WALLET_KEY, "new")
    exit_code, output = restore_to_time(cluster, restored_time, *OPTIONS)
    undo = re.search(r"undo:.*--to-time (\S+)", output)
    if not undo:
        require_setup(exit_code == 0 or "undo" in output, output)
        return []
    exit_code, output = cluster.run_tool("restore", "--dir", ARCHIVE_DIRECTORY, "--to-time", undo[1], *OPTIONS)
    if read_key(cluster, WALLET_KEY) == b"new":
        return []
    return [f"the reported undo exited with {exit_code}: {output.splitlines()[-1]}"]


run_reproduction(reproduce, controller_count=1, memory="1GiB")
