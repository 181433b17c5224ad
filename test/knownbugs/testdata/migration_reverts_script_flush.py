"""A script that SCRIPT FLUSH has removed from every shard runs again after a migration that was in progress.

Promise: docs/scripting.md, a script "survives restarts, failovers and migrations, until `SCRIPT FLUSH`";
docs/router.md, `SCRIPT` covers the whole cluster, also while slots move.

Trigger: during the snapshot of a migration, one connection to a router sends SCRIPT LOAD and then SCRIPT FLUSH.

Cause: changeReader.selectEffects (internal/migration/driver/change_reader.go) puts the source's load in the change
stream and omits its flush (isScriptLoad in state_store.go). The destination applies the load after its own flush, as a
permanent script.

--control sends both commands before the migration.
"""

import os
import threading
import time

from harness import IS_CONTROL, ROUTER_PORT, Connection, ErrorReply, require_setup, run_reproduction
from migration_support import find_tag


def load_and_flush_script(router, key):
    sha = router.run_command("SCRIPT", "LOAD", "return redis.call('INCR', KEYS[1])")
    require_setup(router.run_command("SCRIPT", "FLUSH") == "OK", "SCRIPT FLUSH failed")
    require_setup(
        isinstance(router.run_command("EVALSHA", sha, 1, key), ErrorReply),
        "the script runs directly after SCRIPT FLUSH",
    )
    return sha


def reproduce(cluster):
    cluster.start_cluster()
    cluster.start_router()
    router, key = Connection(ROUTER_PORT), find_tag(0)
    router.run_pipeline([("SET", f"{{{key}}}{index}", os.urandom(10_000)) for index in range(600)])
    cluster.require_tool("import-limit", "--shard", 1, "--bytes-per-second", "1MB")
    if IS_CONTROL:
        sha = load_and_flush_script(router, key)
    migration = threading.Thread(target=cluster.run_tool, args=("migrate", "--slots", 0, "--to", 1))
    migration.start()
    time.sleep(2)
    if not IS_CONTROL:
        sha = load_and_flush_script(router, key)
    migration.join()
    require_setup(cluster.require_leader(key) in cluster.shards[1], "slot 0 has not moved")
    existence, reply = router.run_command("SCRIPT", "EXISTS", sha), router.run_command("EVALSHA", sha, 1, key)
    print(summary := f"after SCRIPT FLUSH and the cutover, SCRIPT EXISTS returns {existence} and EVALSHA {reply!r}")
    return [] if isinstance(reply, ErrorReply) else [summary]


run_reproduction(reproduce, shard_count=2)
