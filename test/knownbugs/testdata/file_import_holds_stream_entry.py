"""`import files` exceeds 30 MB for each core with a stream entry of many small fields.

Cause: only strings of 512 KiB or more stay in the file (internal/redis/rdb/reference.go). The other fields of an entry
are copied into its item, its encoding and its request.

--control stores the same fields in separate entries.
"""

import os
import re
import subprocess
import time
from pathlib import Path

from harness import BINARY_DIRECTORY, IS_CONTROL, require_setup, run_reproduction, start_valkey

MAX_MEGABYTES = 45 + 2 * 30  # The executable and two cores.


def reproduce(cluster):
    cluster.start_cluster()
    _, source = start_valkey(25000)
    fields = [(index, os.urandom(100_000)) for index in range(300)]
    for entry in fields if IS_CONTROL else [[text for field in fields for text in field]]:
        source.run_command("XADD", "stream", "*", *entry)
    source.run_command("SAVE")
    path = Path(source.run_command("CONFIG", "GET", "dir")[1].decode())
    path /= source.run_command("CONFIG", "GET", "dbfilename")[1].decode()
    command = [BINARY_DIRECTORY / "slotkv", "import", "files", "--seed", cluster.nodes[0].address, path]
    importer, peak_megabytes = subprocess.Popen(command, env={**os.environ, "GOMAXPROCS": "2"}), 0
    while match := re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{importer.pid}/status").read_text()):
        peak_megabytes = int(match[1]) // 1024
        time.sleep(0.01)
    require_setup(importer.wait() == 0, "the import failed")
    return [f"import files used {peak_megabytes} MB on two cores"] if peak_megabytes > MAX_MEGABYTES else []


if __name__ == "__main__":
    run_reproduction(reproduce, memory="1GiB")
