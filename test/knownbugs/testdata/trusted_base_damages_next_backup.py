"""A backup with --trust-base succeeds, and cannot be restored if its base is damaged.

Trigger: one bit of each pack of the base is flipped. --control leaves out --trust-base.
Cause: the flag saves the read that would find the damage.
"""

import os

from harness import IS_CONTROL, WORK_DIRECTORY, require_setup, run_reproduction


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key("wallet", os.urandom(500_000))
    base, incremental = WORK_DIRECTORY / "backups" / "monday", WORK_DIRECTORY / "backups" / "tuesday"
    cluster.require_tool("backup", "--dir", base)
    for pack in require_setup(list(base.glob("*.pack")), "the base has no pack"):
        data = bytearray(pack.read_bytes())
        data[len(data) // 2] ^= 1
        pack.write_bytes(data)
    cluster.require_tool("backup", "--dir", incremental, "--base", base, *([] if IS_CONTROL else ["--trust-base"]))
    exit_code, output = cluster.run_tool("restore", "--dir", incremental, "--replace")
    return [] if exit_code == 0 else [f"the restore of a successful backup failed: {output[-300:]}"]


run_reproduction(reproduce)
