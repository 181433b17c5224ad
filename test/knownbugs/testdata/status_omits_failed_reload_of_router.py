"""A router that cannot reload its certificate keeps the old one, and `slotkv status` has no warning.

Promise: docs/security.md, "If a file is invalid, the process keeps all its previous credentials, and `slotkv status`
says why"; docs/router.md, "treat routers like nodes". The warning before a certificate expires is missing for routers
too.
Trigger: the router's cert.pem is truncated, and the router gets SIGHUP. With --control the same happens to a node.
Cause: api.RouterReport (internal/rpc/api/routers.go) has neither the error of reloadCredentials
(internal/router/process.go) nor the certificate's expiry, and the router has no metric for them.
"""

import signal
import subprocess

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    ROUTER_PORT,
    WORK_DIRECTORY,
    Process,
    require_setup,
    run_reproduction,
    wait_until,
)
from limits_support import SECRETS_DIRECTORY, start_secured_cluster


def reproduce(cluster):
    start_secured_cluster(cluster)
    binary, certificates = BINARY_DIRECTORY / "slotkv", WORK_DIRECTORY / "router-certificates"
    subprocess.run([binary, "certs", "--dir", certificates, "--hosts", "127.0.0.1"], check=True, capture_output=True)
    router = Process(cluster, "router", [], ROUTER_PORT)
    router.command = [binary, "router", "--seed", cluster.nodes[0].address, "--listen", router.address]
    router.command += ["--tls-dir", certificates / "hosts" / "127.0.0.1"]
    router.command += ["--user", "admin", "--password-file", SECRETS_DIRECTORY / "admin.password"]
    router.start_process()
    require_setup(wait_until(lambda: cluster.get_status().get("routers"), 40, 1), "status lists no router")

    process, directory = (cluster.nodes[0], SECRETS_DIRECTORY) if IS_CONTROL else (router, certificates)
    certificate = directory / "hosts" / "127.0.0.1" / "cert.pem"
    certificate.write_bytes(certificate.read_bytes()[:100])
    process.send_signal(signal.SIGHUP)
    if warnings := wait_until(lambda: cluster.get_status()["warnings"], 30, 1):
        print(warnings)
        return []
    print(router.read_log())
    return ["30 s after the failed reload, status has no warning"]


run_reproduction(reproduce)
