"""After one reload of a router with TLS, its supervisor does not learn that the serving process has died, and nothing
listens.

Promise: packaging/slotkv-router.service has Restart=always, and docs/router.md restarts a router with `systemctl
reload`. docs/operations.md installs that unit with TLS.
Trigger: SIGUSR2 while a TLS client is connected, and later a crash of the new process. The script does what systemd
does for the unit: it is a subreaper, takes MAINPID= from NOTIFY_SOCKET, and starts the service again at the SIGCHLD of
the main process, or once no process is left. With --control the client disconnects before the crash.
Cause: the new process is a child of the old one, which stays for its TLS connections and reaps it (StartSuccessor in
internal/router/restart). systemd logs "Supervising process N which is not our child. We'll most likely not notice when
it exits." The old process has closed its listeners, and HandOver (internal/router/handover.go) does not watch its
successor.
"""

import ctypes
import os
import signal
import socket
import ssl
import subprocess
import time

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    ROUTER_PORT,
    WORK_DIRECTORY,
    encode_command,
    require_setup,
    run_reproduction,
    wait_until,
)

PR_SET_CHILD_SUBREAPER = 36


def reproduce(cluster):
    cluster.start_cluster()
    binary, certificates = BINARY_DIRECTORY / "slotkv", WORK_DIRECTORY / "certificates"
    subprocess.run([binary, "certs", "--dir", certificates, "--hosts", "127.0.0.1"], check=True, capture_output=True)
    require_setup(ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0, "prctl failed")
    notifications = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    notifications.bind(str(WORK_DIRECTORY / "notify"))
    notifications.settimeout(20)
    command = [binary, "router", "--seed", cluster.nodes[0].address, "--listen", f"127.0.0.1:{ROUTER_PORT}"]
    command += ["--tls-dir", certificates / "hosts" / "127.0.0.1"]
    context = ssl.create_default_context(cafile=certificates / "ca.pem")

    def start_service():
        return subprocess.Popen(command, env=os.environ | {"NOTIFY_SOCKET": notifications.getsockname()})

    def connect_client():
        client = context.wrap_socket(
            socket.create_connection(("127.0.0.1", ROUTER_PORT), 5), server_hostname="127.0.0.1"
        )
        client.sendall(encode_command("SUBSCRIBE", "news"))
        return client if b"subscribe" in client.recv(100) else None

    first = start_service()
    subscriber = require_setup(wait_until(connect_client, 30), "the router does not serve")
    first.send_signal(signal.SIGUSR2)
    while b"MAINPID=" not in (message := notifications.recv(1000)):
        pass
    main_pid = int(message.split(b"MAINPID=")[1].split()[0])
    time.sleep(1)
    require_setup(wait_until(connect_client, 10), "the new process does not serve")
    if IS_CONTROL:
        subscriber.close()
        first.wait(30)
    os.kill(main_pid, signal.SIGKILL)

    def has_service_ended():
        try:
            return os.waitpid(main_pid, os.WNOHANG)[0] == main_pid
        except ChildProcessError:
            return first.poll() is not None

    if wait_until(has_service_ended, 20):
        start_service()
    if wait_until(connect_client, 10):
        return []
    return [
        "30 s after the crash of the main process, the supervisor has got no SIGCHLD and the port refuses connections"
    ]


run_reproduction(reproduce)
