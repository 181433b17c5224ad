"""Code that the reproductions of imports and exports share."""

import contextlib
import datetime
import signal
import socket
import subprocess
import threading
import time

from harness import (
    BINARY_DIRECTORY,
    ROUTER_PORT,
    WORK_DIRECTORY,
    Connection,
    require_setup,
    wait_until,
)

IMPORT_DIRECTORY = WORK_DIRECTORY / "import"
ARCHIVE_DIRECTORY = WORK_DIRECTORY / "archive"


class SourceServer:
    """A Valkey or Redis process with a directory of its own."""

    def __init__(self, port, *options, binary="valkey-server", launcher=()):
        self.port, self.address, self.directory = port, f"127.0.0.1:{port}", WORK_DIRECTORY / f"source-{port}"
        self.directory.mkdir(exist_ok=True)
        self.command = [*launcher, binary, "--bind", "127.0.0.1", "--port", port, "--dir", self.directory]
        self.command += ["--save", "", "--repl-diskless-sync-delay", 0, "--logfile", "server.log", *options]
        self.start_process()

    def start_process(self, *options):
        self.child = subprocess.Popen(list(map(str, [*self.command, *options])), stdout=subprocess.DEVNULL)
        require_setup(wait_until(lambda: self.run_command("PING"), 30, 0.05), f"{self.address} did not start")

    def kill_process(self):
        self.child.kill()
        self.child.wait()

    def run_command(self, *arguments):
        return self.run_pipeline([arguments])[0]

    def run_pipeline(self, commands):
        with contextlib.closing(Connection(self.port)) as connection:
            return connection.run_pipeline(commands)

    def read_info(self):
        lines = self.run_command("INFO", "replication").decode().splitlines()
        return dict(line.split(":", 1) for line in lines if ":" in line)

    def wait_for_link(self):
        is_linked = wait_until(lambda: self.read_info().get("master_link_status") == "up", 30, 0.05)
        require_setup(is_linked, f"{self.address} did not synchronize")


class TcpProxy:
    """Relays connections to target_port. on_request, if set, sees each chunk of a client before it is forwarded."""

    def __init__(self, port, target_port):
        self.port, self.address, self.target_port = port, f"127.0.0.1:{port}", target_port
        self.listener, self.sockets = socket.create_server(("127.0.0.1", port)), []
        self.on_request, self.is_cut = None, False
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while client := self.listener.accept()[0]:
            try:
                if self.is_cut:
                    raise ConnectionRefusedError
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            threading.Thread(target=self.copy_bytes, args=(client, server, True), daemon=True).start()
            threading.Thread(target=self.copy_bytes, args=(server, client, False), daemon=True).start()

    def copy_bytes(self, source, destination, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if is_request and self.on_request:
                    self.on_request(data)
                destination.sendall(data)
        shut_down_sockets([source, destination])

    def cut_link(self):
        self.is_cut = True
        shut_down_sockets(self.sockets)


def shut_down_sockets(sockets):
    for each_socket in sockets:
        with contextlib.suppress(OSError):
            each_socket.shutdown(socket.SHUT_RDWR)


def list_import_arguments(sources):
    return ["import", "live", "--source", ",".join(source.address for source in sources), "--dir", IMPORT_DIRECTORY]


class Importer:
    """A background process of 'slotkv import live'."""

    def __init__(self, cluster, sources, *options, seed=None):
        self.log_path = WORK_DIRECTORY / f"import-{time.monotonic_ns()}.log"
        seed = seed or ",".join(node.address for node in cluster.nodes)
        arguments = [BINARY_DIRECTORY / "slotkv", *list_import_arguments(sources), "--seed", seed, *options]
        with self.log_path.open("w") as log_file:
            self.child = subprocess.Popen(list(map(str, arguments)), stdout=log_file, stderr=log_file)

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def wait_until_following(self):
        wait_until(lambda: "following" in self.read_log() or self.child.poll() is not None, 60)
        require_setup("following" in self.read_log(), f"the importer does not follow: {self.read_log()[-500:]}")
        return self

    def stop_process(self):
        self.child.send_signal(signal.SIGINT)
        self.child.wait(60)


def finish_import(cluster, sources, *options, **tool_options):
    """Returns the exit code and the output of --finish, without its progress lines."""
    exit_code, output = cluster.run_tool(*list_import_arguments(sources), "--finish", *options, **tool_options)
    return exit_code, remove_progress(output)


def remove_progress(output):
    return "\n".join(line for line in output.splitlines() if "%" not in line)


def connect_router(cluster):
    """Starts a router, and returns a connection to it."""
    cluster.start_router()
    return Connection(ROUTER_PORT)


def format_time(unix_seconds):
    return datetime.datetime.fromtimestamp(unix_seconds, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def restore_to_time(cluster, unix_seconds, *options):
    """Returns the exit code and the output of 'slotkv restore'."""
    exit_code, output = cluster.run_tool(
        "restore", "--dir", ARCHIVE_DIRECTORY, "--to-time", format_time(unix_seconds), *options
    )
    return exit_code, remove_progress(output)
