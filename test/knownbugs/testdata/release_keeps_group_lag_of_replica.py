"""After `import release`, a consumer group from Redis 7.2 reports a wrong lag, because the snapshot came from a
replica.

Promise: docs/import.md: `import release` "applies what was received, names possibly incomplete slots". CHANGELOG.md
lists as fixed: "A consumer group's lag was wrong after an import from Redis 7."

Trigger: a group reads 60 of 100 entries while the replica is attached, before the import starts. The source is then
lost. The control passes --follow-primary.

Cause: Redis 7.0 and 7.2 do not replicate entries-read, so a replica's snapshot has an old count. invalidateReadCounts
(internal/operator/importer/stream_type.go) covers only the stream's commands, and loadSnapshot (follower.go) trusts the
snapshot's counts even if plan.OmitsReadCounts is set and the link is to a replica.
"""

import os
import time

from harness import IS_CONTROL, require_setup, run_reproduction
from import_support import IMPORT_DIRECTORY, Importer, SourceServer, connect_router, remove_progress


def read_group(server):
    (fields,) = server.run_command("XINFO", "GROUPS", "jobs")
    return dict(zip(fields[::2], fields[1::2], strict=True))


def reproduce(cluster):
    cluster.start_cluster()
    client, binary = connect_router(cluster), os.environ["REDIS_7_SERVER"]
    primary = SourceServer(7000, binary=binary)
    replica = SourceServer(7001, "--replicaof", "127.0.0.1", primary.port, binary=binary)
    replica.wait_for_link()
    primary.run_pipeline([("XADD", "jobs", f"{index + 1}-0", "job", index) for index in range(100)])
    primary.run_command("XGROUP", "CREATE", "jobs", "workers", 0, "ENTRIESREAD", 0)
    primary.run_command("XREADGROUP", "GROUP", "workers", "worker", "COUNT", 60, "STREAMS", "jobs", ">")
    expected = read_group(primary)
    time.sleep(1)
    options = ["--follow-primary"] if IS_CONTROL else []
    Importer(cluster, [primary, replica], *options).wait_until_following().stop_process()
    primary.kill_process()
    replica.kill_process()
    exit_code, output = cluster.run_tool("import", "release", "--dir", IMPORT_DIRECTORY, "--accept-data-loss")
    print(remove_progress(output))
    require_setup(exit_code == 0, "the release failed")
    actual = read_group(client)
    print(expected, actual)
    if actual[b"lag"] in (None, expected[b"lag"]):
        return []
    return [f"the group's lag is {actual[b'lag']}, expected {expected[b'lag']} or nil"]


run_reproduction(reproduce)
