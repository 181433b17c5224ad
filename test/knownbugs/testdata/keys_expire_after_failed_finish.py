"""After `--finish` has died before it opened the slots, a key expires although the source makes it persistent.

Cause: the real expiry times must be set before the slots open. See journal/limits-of-backups-and-imports.md.

--control does not run the first `--finish`.
"""

import threading
import time

from harness import IS_CONTROL, Cluster, require_setup, run_reproduction, start_valkey
from import_support import (
    IMPORT_ARGUMENTS,
    SOURCE_OPTIONS,
    SOURCE_PORT,
    start_importer,
    stop_importer,
    wait_until_following,
)
from link_support import intercept_requests

TTL_SECONDS = 25


def reproduce(cluster: Cluster) -> list[str]:
    has_reached_release, is_armed = threading.Event(), not IS_CONTROL

    def should_forward(data: bytes) -> bool:
        if is_armed and b'"step":"import-release' in data:
            has_reached_release.set()
            return False
        return True

    for node in cluster.nodes:
        intercept_requests(node, should_forward)
    cluster.start_cluster()
    _, source = start_valkey(SOURCE_PORT, *SOURCE_OPTIONS)
    importer = start_importer(cluster)
    wait_until_following()
    source.run_command("SET", "session", "token", "EX", TTL_SECONDS)
    expires_at = time.monotonic() + TTL_SECONDS
    stop_importer(importer)
    if is_armed:
        importer = start_importer(cluster, "--finish")
        require_setup(has_reached_release.wait(120), "--finish did not try to open the slots")
        importer.kill()
        importer.wait()
    is_armed = False
    if source.run_command("PERSIST", "session") == 0:
        print(f"the first --finish took over {TTL_SECONDS} s, so the key has expired at the source too")
        return []
    time.sleep(max(expires_at + 1 - time.monotonic(), 0))
    exit_code, output = cluster.run_tool(*IMPORT_ARGUMENTS, "--finish")
    require_setup(exit_code == 0 or "session" in output, f"--finish failed: {output}")
    return [f"the key has expired at the destination: {output[-300:]}"] if exit_code else []


run_reproduction(reproduce, controller_count=1)
