"""Measures a large shard of full-size players: load, traffic, restart, backup, rebuild and migration.

Shard 0 holds the players, and the other shards are idle. Each replica of shard 0 has four cores of 32.
The data stays in --dir and --follower-dir between runs. Every answer is checked.
"""

import argparse
import contextlib
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from measure import CORES, evict_tables, format_cores, send_command
from move import CLIENT_CORES, CORES_PER_NODE, NODE_COUNT, REPLICA_COUNT, get_node_cores, run_command

Report = dict[str, Any]

PLAYER_GIGABYTES_PER_SLOT = 0.73
SAMPLE_INTERVAL_SECONDS = 1
ROUTER_PORT_OFFSET = 3020
MAX_REPLICA_LAG_ENTRIES = 10_000
REPAIR_TIMEOUT_SECONDS = 600


def read_directory_gigabytes(directory: Path) -> float:
    """Counts a file with several hard links once."""
    block_counts = {}
    for parent, _, names in os.walk(directory.resolve()):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                status = Path(parent, name).stat()
                block_counts[status.st_ino] = status.st_blocks
    return sum(block_counts.values()) * 512 / 1e9


def read_resident_gigabytes(pid: int) -> float:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 1e9
    return 0


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory = Path(options.dir, "slotkv")
        self.ports = range(options.port, options.port + options.shards * REPLICA_COUNT)
        self.gigabytes: float = options.slots * PLAYER_GIGABYTES_PER_SLOT
        self.failure_count = 0

    def get_node_directory(self, port: int) -> Path:
        return self.directory / f"node-{port}"

    def read_pid(self, port: int) -> int:
        return int((self.directory / f"node-{port}.pid").read_text())

    def run_tool(self, arguments: str) -> str:
        return run_command(f"{self.options.slotkv} {arguments} --seed 127.0.0.1:{self.ports[0]}")

    def pin_node(self, port: int) -> None:
        index = port - self.ports[0]
        if index >= NODE_COUNT:
            # Further shards share the cores of shard 1, rotated so that their first nodes use different ones.
            index = REPLICA_COUNT + (index + index // REPLICA_COUNT - 1) % REPLICA_COUNT
        # taskset fails if a thread exits while it runs.
        command = ["taskset", "-apc", format_cores(get_node_cores(index)), str(self.read_pid(port))]
        subprocess.run(command, check=False, capture_output=True)

    def run_launcher(self, arguments: str) -> None:
        """A process inherits the launcher's cores, whose count determines its number of threads."""
        command = f"taskset -c {format_cores(CORES[:CORES_PER_NODE])} {self.options.slotkv} cluster {arguments}"
        run_command(f"{command} --dir {self.directory}")

    def start_cluster(self) -> None:
        options = self.options
        arguments = f"up --shards {options.shards} --base-port {options.port} --memory {options.memory} --detach"
        if options.follower_dir and not self.directory.exists():
            self.run_launcher(arguments)
            self.run_launcher("down")
            for port in self.ports[1:REPLICA_COUNT]:
                target = Path(options.follower_dir, f"node-{port}").resolve()
                shutil.move(self.get_node_directory(port), target)
                self.get_node_directory(port).symlink_to(target)
        start = time.monotonic()
        self.run_launcher(arguments)
        print(f"start: all slots served after {time.monotonic() - start:.1f} s", flush=True)
        for port in self.ports:
            self.pin_node(port)
        for path in [*self.directory.glob("controller-*.pid"), *self.directory.glob("router-*.pid")]:
            run_command(f"taskset -apc {format_cores(CLIENT_CORES)} {path.read_text()}")
        self.run_tool("settings --spread-leaders=false")

    def start_node(self, port: int) -> None:
        self.run_launcher(f"start-node --port {port}")
        self.pin_node(port)

    def kill_node(self, port: int) -> None:
        pid = self.read_pid(port)
        os.kill(pid, signal.SIGKILL)
        while read_resident_gigabytes(pid) > 0:
            time.sleep(0.05)

    def is_first_node_leader(self) -> bool:
        return "master" in send_command(self.ports[0], "ROLE")

    def wait_for_replicas(self) -> None:
        """Waits until all replicas of shard 0 vote and have caught up."""
        deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            time.sleep(0.5)
            with contextlib.suppress(RuntimeError):
                replicas = json.loads(self.run_tool("status --json"))["shards"][0]["replicas"]
                indexes = [replica.get("applied_index", 0) for replica in replicas]
                if min(indexes) > 0 and max(indexes) - min(indexes) < MAX_REPLICA_LAG_ENTRIES:
                    self.run_tool(f"ok-to-stop --timeout 0 --reserve 0 127.0.0.1:{self.ports[1]}")
                    return
        raise TimeoutError(f"the replicas did not catch up within {REPAIR_TIMEOUT_SECONDS} s")

    def restore_leader(self) -> None:
        """Only the first node of shard 0 is certainly on a disk."""
        if not self.is_first_node_leader():
            self.wait_for_replicas()
            self.run_tool(f"shard transfer-leadership 0 --to 127.0.0.1:{self.ports[0]}")

    @contextlib.contextmanager
    def run_bench(self, flags: str, port_offset: int = 0) -> Iterator[Report]:
        """Yields once the measurement has begun, and fills the report when it has ended."""
        command = (
            f"taskset -c {format_cores(CLIENT_CORES)} {self.options.slotkv} bench --json "
            f"--seed 127.0.0.1:{self.ports[0] + port_offset} --load-rate 0 {flags}"
        )
        output_path, log_path = Path(self.options.dir, "report.json"), Path(self.options.dir, "bench.log")
        report: Report = {}
        with output_path.open("w") as output, log_path.open("w") as log:
            bench = subprocess.Popen(shlex.split(command), stdout=output, stderr=log)
        try:
            while bench.poll() is None and "measuring" not in log_path.read_text():
                time.sleep(0.1)
            yield report
            if bench.wait() != 0:
                self.failure_count += 1
                print(f"FAILED: {log_path.read_text()[-500:]}", flush=True)
        finally:
            bench.kill()
        report.update(json.loads(output_path.read_text()))

    def run_players(self, flags: str, port_offset: int = 0) -> contextlib.AbstractContextManager[Report]:
        slots = f"--slots 0-{self.options.slots - 1} --moving-slots 0-{max(self.options.slots // 4, 1) - 1}"
        return self.run_bench(f"--workload full-size --reuse {slots} {flags}", port_offset)

    def run_background_traffic(self) -> contextlib.AbstractContextManager[Report]:
        return self.run_players(f"--skip-read-back --tolerate-faults --duration {self.options.traffic_seconds}s")

    @contextlib.contextmanager
    def sample_usage(self, step: str) -> Iterator[None]:
        """Prints the peak disk space and resident memory of the first six nodes, also after an exception."""
        ports = self.ports[:NODE_COUNT]
        disk_peaks, memory_peaks = dict.fromkeys(ports, 0.0), dict.fromkeys(ports, 0.0)
        stopped = threading.Event()

        def record_peaks() -> None:
            while not stopped.wait(SAMPLE_INTERVAL_SECONDS):
                for port in ports:
                    disk_peaks[port] = max(disk_peaks[port], read_directory_gigabytes(self.get_node_directory(port)))
                    with contextlib.suppress(FileNotFoundError, ValueError):
                        memory_peaks[port] = max(memory_peaks[port], read_resident_gigabytes(self.read_pid(port)))

        threading.Thread(target=record_peaks).start()
        try:
            yield
        finally:
            stopped.set()
            disk, memory = (" ".join(f"{peak:.1f}" for peak in peaks.values()) for peaks in (disk_peaks, memory_peaks))
            leader = "" if self.is_first_node_leader() else "; the first node is not the leader"
            print(f"  {step}: peak GB on disk {disk}, resident {memory}{leader}", flush=True)


def format_traffic(report: Report) -> str:
    phase = report["phases"][0]
    latency = phase["all"]
    return (
        f"{phase['operations_per_second']:.0f} ops/s, p50 {latency['p50_ms']:.1f}, p99 {latency['p99_ms']:.0f}, "
        f"longest write {report['longest_write_stall_ms']:.0f} ms, {phase['server_cpu_us_per_operation']:.0f} CPU µs, "
        f"{report['failed_operations']} failed, {report['wrong_answers']} wrong"
    )


def load_players(cluster: Cluster, flags: str) -> None:
    with cluster.run_players(f"--skip-read-back {flags}") as report:
        pass
    size, seconds = report["loaded_bytes"], report["load"]["seconds"]
    print(f"load: {size / 1e9:.1f} GB in {seconds:.0f} s, {size / 1e6 / seconds:.0f} MB/s; {format_traffic(report)}")


def measure_traffic(cluster: Cluster, flags: str, port_offset: int = 0) -> None:
    with cluster.run_players(f"--skip-read-back {flags}", port_offset) as report:
        pass
    print(f"{'routed' if port_offset else 'direct'} {flags}: {format_traffic(report)}")


def measure_routed_traffic(cluster: Cluster, flags: str) -> None:
    measure_traffic(cluster, f"--trade-percent 0 {flags}", ROUTER_PORT_OFFSET)


def check_all_players(cluster: Cluster, flags: str) -> None:
    with cluster.run_players(f"--duration 1s {flags}") as report:
        pass
    print(f"read-back: {report['read_back']['seconds']:.0f} s, {report['wrong_answers']} wrong")


def restart_leader(cluster: Cluster, flags: str) -> None:
    with cluster.run_players(f"--skip-read-back --tolerate-faults --duration 30s {flags}") as report:
        time.sleep(2)
        cluster.kill_node(cluster.ports[0])
        start = time.monotonic()
        cluster.start_node(cluster.ports[0])
        cluster.wait_for_replicas()
        print(f"restart: the killed leader has caught up after {time.monotonic() - start:.1f} s")
        cluster.restore_leader()
    print(f"  {format_traffic(report)}")


def delete_follower(cluster: Cluster) -> None:
    port = cluster.ports[REPLICA_COUNT - 1]
    cluster.kill_node(port)
    directory = cluster.get_node_directory(port).resolve()
    shutil.rmtree(directory)
    directory.mkdir()


def measure_backup(cluster: Cluster, flags: str) -> None:
    directory = Path(cluster.options.follower_dir or cluster.options.dir, "backup").resolve()
    try:
        with cluster.run_background_traffic() as report:
            start = time.monotonic()
            cluster.run_tool(f"backup --dir {directory} {flags}")
            seconds = time.monotonic() - start
            size = read_directory_gigabytes(directory)
            print(f"backup: {seconds:.0f} s, {cluster.gigabytes * 1e3 / seconds:.0f} MB/s, {size:.1f} GB written")
        print(f"  {format_traffic(report)}")
    finally:
        shutil.rmtree(directory, ignore_errors=True)


def rebuild_follower(cluster: Cluster, flags: str) -> None:
    """With the flag "backup", a backup first uses the deleted follower's space."""
    delete_follower(cluster)
    if flags == "backup":
        measure_backup(cluster, "")
    with cluster.run_background_traffic() as report:
        start = time.monotonic()
        cluster.start_node(cluster.ports[REPLICA_COUNT - 1])
        cluster.wait_for_replicas()
        seconds = time.monotonic() - start
        print(f"rebuild: {seconds:.0f} s, {cluster.gigabytes * 1e3 / seconds:.0f} MB/s")
    print(f"  {format_traffic(report)}")


def move_quarter(cluster: Cluster, flags: str) -> None:
    with cluster.run_players(f"--skip-read-back --duration 10s --cutovers 2 {flags}") as report:
        pass
    for move in report["scenarios"][0]["result"]["migrations"]:
        longest_write = max(move[window]["longest_write_ms"] for window in ("during", "after"))
        print(
            f"{move['outcome']} {report['moving_bytes'] / 1e9:.1f} GB: {move['seconds']:.0f} s, "
            f"{move['megabytes_per_second']:.0f} MB/s, p99 {move['during']['p99_ms']:.0f}, "
            f"longest write {longest_write:.0f} ms"
        )
    print(f"  before: {format_traffic(report)}")


def verify_replicas(cluster: Cluster, flags: str) -> None:
    start = time.monotonic()
    cluster.run_tool(f"verify {flags}")
    seconds = time.monotonic() - start
    print(f"verify: {seconds:.0f} s, {cluster.gigabytes * 1e3 / seconds:.0f} MB/s")


def print_scenario(report: Report) -> None:
    print(re.sub(r" +", " ", report["scenarios"][0]["summary"]))
    print(f"  before: {format_traffic(report)}")


def measure_surge(cluster: Cluster, flags: str) -> None:
    with cluster.run_players(f"--skip-read-back --tolerate-faults --surge 6 {flags}") as report:
        # The reads of --reuse would start a plan too.
        cluster.run_tool("rebalance auto on --min-ops 8000")
    cluster.run_tool("rebalance auto off")
    print_scenario(report)


def measure_sorted_set(cluster: Cluster, flags: str) -> None:
    scenario = "--big-key-members 30000000 --big-key-shuffled --big-key-steps move --moving-slots 1000"
    with cluster.run_bench(f"--players 1000 --rate 1000 --duration 1s {scenario} {flags}") as report:
        pass
    print_scenario(report)


STEPS: dict[str, Callable[[Cluster, str], None]] = {
    "load": load_players,
    "direct": measure_traffic,
    "routed": measure_routed_traffic,
    "read-back": check_all_players,
    "restart": restart_leader,
    "backup": measure_backup,
    "rebuild": rebuild_follower,
    "move": move_quarter,
    "verify": verify_replicas,
    "surge": measure_surge,
    "sorted-set": measure_sorted_set,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Rates are those of player data.")
    parser.add_argument("--slotkv", required=True, help="the binary")
    parser.add_argument("--dir", required=True, help="data directory on a disk; a replica needs 0.7 GB for each slot")
    parser.add_argument("--follower-dir", help="another directory for the followers of shard 0 and the backup")
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--shards", type=int, default=2)
    parser.add_argument("--slots", type=int, default=68, help="each holds 2,441 players, or 0.73 GB")
    parser.add_argument("--memory", default="4GiB", help="of each node")
    parser.add_argument(
        "--evicted-share", type=float, default=0.9, help="part of each table that is kept out of the page cache"
    )
    parser.add_argument("--traffic-seconds", type=int, default=150, help="of the traffic beside a backup or rebuild")
    parser.add_argument("steps", nargs="+", help=f"{{{','.join(STEPS)}}}, and further flags of its command")
    options = parser.parse_args()
    cluster = Cluster(options)
    stopped = threading.Event()
    try:
        cluster.start_cluster()
        if options.evicted_share > 0:
            threading.Thread(target=evict_tables, args=(options.dir, options.evicted_share, stopped)).start()
        for step in options.steps:
            name, _, flags = step.partition(" ")
            cluster.restore_leader()
            with cluster.sample_usage(name):
                STEPS[name](cluster, flags)
    finally:
        stopped.set()
        cluster.run_launcher("down")
    if cluster.failure_count > 0:
        raise SystemExit(f"{cluster.failure_count} runs of slotkv bench failed")


if __name__ == "__main__":
    main()
