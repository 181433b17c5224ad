"""'slotkv cluster down' reports success while a replaced router keeps running and answering its clients.

Promise: docs/many-machines.md, "slotkv cluster down --dir /var/lib/slotkv stops a machine's processes".

Trigger: a router of 'cluster up --topology' with TLS gets SIGUSR2 while it has a subscriber, which stays with the old
process. --control sends no signal.

Cause: RecordSuccessor in internal/operator/process/process.go overwrites the only pid file of the router, so nothing
names the old process any more, and it does not end with its successor (HandOver in internal/router/handover.go).
"""

import os
import signal
import subprocess
import time

from harness import BINARY_DIRECTORY, IS_CONTROL, WORK_DIRECTORY, require_setup, run_reproduction, wait_until
from reports_support import TLSConnection, get_info_field, is_process_running

ROUTER_PORT = 10020
AUTHORITY = WORK_DIRECTORY / "certs" / "ca.pem"
TOPOLOGY = """
shards = 1
memory = "128MiB"
base_port = 7000
certificate_dir = "certs"

[[machines]]
hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
nodes = 1
controller = true
"""
HOSTS = ("127.0.0.1", "127.0.0.2", "127.0.0.3")


def start_tool(*arguments):
    command = [BINARY_DIRECTORY / "slotkv", *arguments]
    return subprocess.Popen(command, cwd=WORK_DIRECTORY, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def require_success(tool):
    output = tool.communicate(timeout=90)[0]
    require_setup(tool.returncode == 0, f"{tool.args} exited with {tool.returncode}: {output}")


def reproduce(_):
    require_success(start_tool("certs", "--dir", "certs", "--hosts", ",".join(HOSTS)))
    (WORK_DIRECTORY / "cluster.toml").write_text(TOPOLOGY)
    arguments = ("cluster", "up", "--topology", "cluster.toml", "--detach", "--tls-ca", AUTHORITY)
    for tool in [start_tool(*arguments, "--machine", host, "--dir", host) for host in HOSTS]:
        require_success(tool)

    subscriber = TLSConnection(ROUTER_PORT, AUTHORITY)
    pid = get_info_field(subscriber, "process_id")
    subscriber.run_command("SUBSCRIBE", "channel")
    if not IS_CONTROL:
        os.kill(pid, signal.SIGUSR2)
        is_replaced = wait_until(lambda: get_info_field(TLSConnection(ROUTER_PORT, AUTHORITY), "process_id") != pid, 15)
        require_setup(is_replaced, "no new process accepts connections")
        time.sleep(1)

    require_success(start_tool("cluster", "down", "--dir", HOSTS[0]))
    if wait_until(lambda: not is_process_running(pid), 15):
        return []
    return [
        "15 s after 'cluster down', the former router still runs, and answers PING with "
        f"{subscriber.run_command('PING')}"
    ]


run_reproduction(reproduce)
