"""Measures one shard of slotkv or Redis with full-size players that do not fit its memory.

Each node has four cores. With fewer than 24, the followers share theirs. The router and the load generator
get the rest. The players are loaded into --dir at the first run. Every answer is checked.
"""

import argparse
import contextlib
import json
import os
import random
import shlex
import shutil
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

# A name with the prefix "routed-" sends the same load through a router.
LOADS = {
    "pooled": "--rate 0 --connections 512",
    "crowd": "--rate 0 --connections 2048",
    "multiplexed": "--rate 0 --connections 64 --pipeline 16",
    "single": "--rate 0 --connections 1 --pipeline 512",
    "mean": "--rate 6250",
}
ROUTED_PREFIX = "routed-"
CORES = sorted(os.sched_getaffinity(0))
NODE_CORES = [CORES[:4], CORES[4:8], CORES[8:12] if len(CORES) >= 24 else CORES[4:8]]
CLIENT_CORES = [core for core in CORES if core > NODE_CORES[2][-1]]
EVICTION_INTERVAL_SECONDS = 0.5


@dataclass
class Node:
    port: int
    pid: int


def send_command(port: int, text: str) -> str:
    with contextlib.suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)) as connection:
        connection.sendall(text.encode() + b"\r\n")
        return connection.recv(1 << 16).decode()
    return ""


def wait_until(description: str, is_met: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not is_met():
        if time.monotonic() > deadline:
            raise TimeoutError(description)
        time.sleep(0.1)


def wait_for_reply(port: int, text: str, expected: str) -> None:
    wait_until(f"{text} on port {port} returns {expected}", lambda: expected in send_command(port, text))


def format_cores(cores: list[int]) -> str:
    return ",".join(map(str, cores))


@contextlib.contextmanager
def run_process(cores: list[int], command: str) -> Iterator[int]:
    with subprocess.Popen(["taskset", "-c", format_cores(cores), *shlex.split(command)]) as process:
        try:
            yield process.pid
        finally:
            process.terminate()


def start_slotkv(options: argparse.Namespace, stack: contextlib.ExitStack) -> list[Node]:
    """Returns the leader first."""
    directory = f"--dir {options.dir}/slotkv"
    stack.callback(subprocess.run, shlex.split(f"{options.slotkv} cluster down {directory}"), capture_output=True)
    command = f"{options.slotkv} cluster up --shards 1 {directory} --base-port {options.port}"
    command += " --memory 512MiB --detach --json"
    report = json.loads(
        subprocess.check_output(["taskset", "-c", format_cores(CLIENT_CORES[:4]), *shlex.split(command)])
    )
    nodes = [Node(int(p["client_address"].split(":")[1]), p["pid"]) for p in report["processes"] if p["kind"] == "node"]
    nodes.sort(key=lambda node: "master" not in send_command(node.port, "ROLE"))
    for node, cores in zip(nodes, NODE_CORES, strict=True):
        subprocess.run(["taskset", "-apc", format_cores(cores), str(node.pid)], check=True, capture_output=True)
    return nodes


def start_redis(options: argparse.Namespace, stack: contextlib.ExitStack) -> list[Node]:
    nodes = []
    for port, cores in enumerate(NODE_CORES, options.port):
        directory = Path(options.dir, f"redis-{port}")
        directory.mkdir(parents=True)
        stack.callback(shutil.rmtree, directory)
        command = (
            f"{options.redis} --port {port} --bind 127.0.0.1 --cluster-enabled yes --cluster-port {port + 10} "
            f"--dir {directory} --save '' --logfile log --repl-diskless-sync-delay 0 "
            "--client-output-buffer-limit replica 4gb 4gb 0 "
            f"--shutdown-timeout 0 --io-threads {options.io_threads if port == options.port else 1}"
        )
        nodes.append(Node(port, stack.enter_context(run_process(cores, command))))
        wait_for_reply(port, "PING", "PONG")
    send_command(options.port, "CLUSTER ADDSLOTSRANGE 0 16383")
    primary_id = send_command(options.port, "CLUSTER MYID").split()[1]
    for node in nodes[1:]:
        send_command(node.port, f"CLUSTER MEET 127.0.0.1 {options.port} {options.port + 10}")
        wait_for_reply(node.port, f"CLUSTER REPLICATE {primary_id}", "+OK")
        wait_for_reply(node.port, "ROLE", "connected")
    wait_for_reply(options.port, "CLUSTER INFO", "cluster_state:ok")
    return nodes


def evict_tables(directory: str, share: float, stopped: threading.Event) -> None:
    os.sched_setaffinity(0, CLIENT_CORES)
    while not stopped.wait(EVICTION_INTERVAL_SECONDS):
        for path in Path(directory).glob("slotkv/node-*/store/*.sst"):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as table:
                size = path.stat().st_size
                offset = int(random.Random(path.name).uniform(0, 1 - share) * size)
                os.posix_fadvise(table.fileno(), offset, int(size * share) + 1, os.POSIX_FADV_DONTNEED)


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_load(options: argparse.Namespace, load: str, nodes: list[Node]) -> None:
    name, _, flags = load.partition(" ")
    with contextlib.ExitStack() as stack:
        port, pids = nodes[0].port, [node.pid for node in nodes]
        if name.startswith(ROUTED_PREFIX):
            command = f"{options.slotkv} router --seed 127.0.0.1:{port} --listen 127.0.0.1:{options.port + 50}"
            command += " --log-level error"
            port = options.port + 50
            pids.append(stack.enter_context(run_process(CLIENT_CORES[:8], command)))
            wait_for_reply(port, "EXISTS key", ":0")
        command = (
            f"taskset -c {format_cores(CLIENT_CORES[-12:])} {options.bench or options.slotkv} bench "
            f"--seed 127.0.0.1:{port} --json "
            f"--workload full-size --reuse --load-rate 0 --skip-read-back --warmup 2s --duration {options.seconds}s "
            f"{LOADS[name.removeprefix(ROUTED_PREFIX)]} {options.bench_flags} {flags}"
        )
        bench = subprocess.Popen(shlex.split(command), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        stack.callback(bench.kill)
        log = ""
        for line in bench.stderr or ():
            log += line
            if "measuring" in line:
                break
        if options.profile:
            command = (
                f"perf record -q -g -F 999 -o {options.profile} -p {','.join(map(str, pids))} sleep {options.seconds}"
            )
            stack.enter_context(subprocess.Popen(shlex.split(command)))
        start_seconds = [read_cpu_seconds(pid) for pid in pids]
        time.sleep(options.seconds)
        used_cores = [
            (read_cpu_seconds(pid) - start) / options.seconds for pid, start in zip(pids, start_seconds, strict=True)
        ]
        output, errors = bench.communicate()
    Path(options.dir, "report.json").write_text(output)
    if bench.returncode != 0:
        raise RuntimeError(log + errors)
    phase = json.loads(output)["phases"][0]
    rate, latency = phase["operations_per_second"], phase["all"]
    costs = " ".join(f"{cores / rate * 1e6:.1f}" for cores in used_cores)
    print(
        f"{load}: {rate:.0f} ops/s, p50 {latency['p50_ms']:.1f} ms, p99 {latency['p99_ms']:.1f} ms, "
        f"CPU µs {costs}, the leader uses {used_cores[0]:.1f} cores",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="The CPU times are those of the leader, the followers and the router."
    )
    parser.add_argument("--slotkv", required=True, help="the binary")
    parser.add_argument("--bench", help="another binary for the load generator")
    parser.add_argument("--redis", help="measure this redis-server instead")
    parser.add_argument("--io-threads", type=int, default=4, help="of the primary of Redis")
    parser.add_argument("--dir", required=True, help="data directory on a disk, which needs 10 GB")
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument(
        "--evicted-share", type=float, default=0.65, help="part of each table that is kept out of the page cache"
    )
    parser.add_argument("--bench-flags", default="", help="for every load, such as '--shape hash'")
    parser.add_argument("--profile", help="output file of perf record")
    parser.add_argument(
        "loads", nargs="+", help=f"[{ROUTED_PREFIX}]{{{','.join(LOADS)}}}, and further flags of slotkv bench"
    )
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        nodes = (start_redis if options.redis else start_slotkv)(options, stack)
        stopped = threading.Event()
        stack.callback(stopped.set)
        threading.Thread(target=evict_tables, args=(options.dir, options.evicted_share, stopped)).start()
        for load in options.loads:
            measure_load(options, load, nodes)


if __name__ == "__main__":
    main()
