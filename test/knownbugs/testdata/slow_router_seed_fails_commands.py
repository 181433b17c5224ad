"""Operator commands fail if --seed names a router and then a node, and the router answers 100 ms later than the node.

Promise: `slotkv import live --help` and the other commands: --seed is the "client address HOST:PORT of any router or
node; separate alternatives by commas".

Trigger: a proxy delays each request to the router by 150 ms, as for a busy router or one in another region. The control
names that router alone, with the same delay.

Cause: ResolveRouters in internal/operator/admin/routers.go cancels its probes laterSeedTimeout after a node has
answered, and keeps the seeds unchanged if it has then found no router. The first real call goes to the router, and its
refusal does not make the client try the next seed.
"""

import time

from harness import IS_CONTROL, ROUTER_PORT, WORK_DIRECTORY, run_reproduction
from import_support import SourceServer, TcpProxy, remove_progress

DELAY_SECONDS = 0.15


def reproduce(cluster):
    cluster.start_cluster()
    cluster.start_router()
    proxy = TcpProxy(7050, ROUTER_PORT)
    proxy.on_request = lambda _: time.sleep(DELAY_SECONDS)
    seed = proxy.address if IS_CONTROL else f"{proxy.address},{cluster.nodes[0].address}"
    source = SourceServer(7000)
    source.run_pipeline([("SET", "key", 1), ("SAVE",)])
    violations = []
    for arguments in [
        ("import", "files", source.directory / "dump.rdb"),
        ("export", "live", "--output", WORK_DIRECTORY / "export.rdb"),
        ("backup", "--dir", WORK_DIRECTORY / "backup"),
        ("status",),
    ]:
        exit_code, output = cluster.run_tool(*arguments, seed=seed)
        if exit_code != 0:
            violations.append(f"{arguments[0]} exited with {exit_code}: {remove_progress(output)}")
    return violations


run_reproduction(reproduce)
