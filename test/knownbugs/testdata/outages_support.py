"""Standby controllers, slow system calls and long scripts for the scripts in this directory."""

import os
import subprocess
import threading
import time
from collections.abc import Iterable
from pathlib import Path

from harness import WORK_DIRECTORY, Cluster, Connection, ErrorReply, Process, require_setup

BUSY_SCRIPT = "for index = 1, tonumber(ARGV[1]) do end return redis.call('INCR', KEYS[1])"


def start_standby(cluster: Cluster, port: int, machine: str, current_controller: Process) -> Process:
    standby = Process(cluster, f"controller-{port}", ["controller", "--shards", "1", "--machine", machine], port)
    standby.command[-1] = f"{current_controller.address},{standby.address}"
    standby.command += ["--listen", standby.address]
    standby.start_process()
    return standby


def allow_long_scripts(cluster: Cluster) -> None:
    """Raises the time limit of scripts, whose default of 1 s would end BUSY_SCRIPT. Call it before the nodes start."""
    for node in cluster.nodes:
        node.command += ["--script-time-limit", "60s"]


def count_script_iterations(connection: Connection, key: str, seconds: float) -> int:
    """Returns the argument with which BUSY_SCRIPT runs for about seconds."""
    for iteration_count in (1 << exponent for exponent in range(18, 32)):
        started_at = time.monotonic()
        reply = connection.run_command("EVAL", BUSY_SCRIPT, 1, key, iteration_count)
        require_setup(isinstance(reply, int), f"EVAL got {reply}")
        if (elapsed_seconds := time.monotonic() - started_at) > seconds / 3:
            break
    return int(iteration_count * seconds / elapsed_seconds)


class CallDelay:
    """Delays the "syncs" or "reads" of processes, which must not have started yet. It needs cc."""

    def __init__(self, kind: str, processes: list[Process]) -> None:
        launcher_path, self.path = WORK_DIRECTORY / "delay_calls", WORK_DIRECTORY / f"{kind}-{processes[0].port}.delay"
        if not launcher_path.exists():
            source_path = Path(__file__).with_name("delay_calls.c")
            subprocess.run(["cc", "-O2", "-pthread", "-o", launcher_path, source_path], check=True)
        self.path.write_bytes(bytes(8))
        for process in processes:
            process.command = [launcher_path, kind, self.path, *process.command]

    def set_delay(self, seconds: float) -> None:
        with self.path.open("r+b", buffering=0) as file:
            file.write(int(seconds * 1e6).to_bytes(8, "little"))


def fill_disk(directory: Path, free_bytes: int) -> None:
    """Extends a file in directory until free_bytes of its file system are left."""
    usage = os.statvfs(directory)
    if (excess_bytes := usage.f_bavail * usage.f_frsize - free_bytes) > 0:
        with (directory / "filler").open("ab") as file:
            os.posix_fallocate(file.fileno(), file.tell(), excess_bytes)


def is_degraded(cluster: Cluster, node: Process) -> bool:
    replicas = (replica for shard in cluster.get_status()["shards"] for replica in shard["replicas"])
    return any(replica["client_address"] == node.address and "degradation" in replica for replica in replicas)


def start_requests(node: Process, commands: Iterable[tuple], interval_seconds: float) -> list[float]:
    """Sends commands to node in the background. The returned list gets the seconds of each successful one."""
    connection, durations = Connection(node.port), []

    def send_commands() -> None:
        for command in commands:
            started_at = time.monotonic()
            if not isinstance(connection.run_command(*command), ErrorReply):
                durations.append(time.monotonic() - started_at)
            time.sleep(interval_seconds)

    threading.Thread(target=send_commands, daemon=True).start()
    return durations
