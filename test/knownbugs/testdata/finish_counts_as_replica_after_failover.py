"""After a failover, `import live --finish` satisfies min-replicas-to-write of a primary that is not paused.

Promise: docs/import.md: --follow-primary "is ignored while `min-replicas-to-write` is set". docs/design/import.md: "A
primary counts every replication link toward `min-replicas-to-write` ... so the importer follows one of them while that
setting is active", and "`--finish` connects to the paused primary". README.md limits the exception to --follow-primary.

Trigger: both nodes have min-replicas-to-write 1. The operator pauses the primary and runs --finish. The primary dies
during the comparison, and its replica is promoted. A pause is not replicated, so that node refuses writes only because
it has no replica, until --finish connects to it. The control stops --finish before the promotion.

Cause: selectLinkTarget (internal/operator/importer/link_target.go) and findLinkConflict (source_protection.go) take
isSourcePaused from the flag --finish, and apply it to any later primary without checking paused_actions in its INFO.
"""

import signal
import threading
import time

from harness import IS_CONTROL, require_setup, run_reproduction, wait_until
from import_support import Importer, SourceServer, TcpProxy, remove_progress

OBSERVATION_SECONDS = 10


def reproduce(cluster):
    cluster.start_cluster()
    primary = SourceServer(7000, "--min-replicas-to-write", 1)
    replica = SourceServer(7001, "--min-replicas-to-write", 1, "--replicaof", "127.0.0.1", primary.port)
    replica.wait_for_link()
    require_setup(
        wait_until(lambda: primary.run_command("SET", "counter", 0) == "OK", 30), "the primary refuses writes"
    )
    primary.run_pipeline([("SET", f"key:{index}", index) for index in range(20000)])
    # The proxy times the kill: the comparison sends EXISTS after its SCAN, which a kill would end with an error.
    proxy, is_comparing = TcpProxy(7002, primary.port), threading.Event()
    Importer(cluster, [proxy, replica]).wait_until_following().stop_process()

    def kill_primary_during_comparison(request):
        if b"EXISTS" in request and b"key:" in request and not is_comparing.is_set():
            primary.child.send_signal(signal.SIGKILL)
            is_comparing.set()

    proxy.on_request = kill_primary_during_comparison
    primary.run_command("CLIENT", "PAUSE", 3600000, "WRITE")
    importer = Importer(cluster, [proxy, replica], "--finish")
    require_setup(is_comparing.wait(60), "the comparison did not start")
    if IS_CONTROL:
        importer.stop_process()
    replica.run_command("REPLICAOF", "NO", "ONE")
    acknowledged_times, deadline = [], time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        if isinstance(replica.run_command("INCR", "counter"), int):
            acknowledged_times.append(time.monotonic())
        time.sleep(0.002)
    print(f"--finish: exit code {importer.child.poll()}", remove_progress(importer.read_log())[-400:])
    if not acknowledged_times:
        return []
    return [
        f"a primary with min-replicas-to-write 1 and no replica acknowledged {len(acknowledged_times)} writes "
        f"over {acknowledged_times[-1] - acknowledged_times[0]:.1f} s"
    ]


run_reproduction(reproduce)
