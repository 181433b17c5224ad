#!/usr/bin/env python3
"""Measures one shard through a router and directly, and prints the rates with the router's CPU time for each command.

It needs valkey-benchmark on the PATH. Pass a tmpfs as --directory to leave out the disk.
"""

import argparse
import os
import socket
import subprocess
import tempfile
import time
from pathlib import Path

ROUTER_PORT_OFFSET, MONITORING_PORT_OFFSET = 900, 901
# The columns are the name, the connections, the pipeline's depth, the command count and the command.
CLOSED_LOOPS = [
    ("SET slots 1x1000", 1, 1000, 600_000, "SET key:__rand_int__ value"),
    ("GET slots 1x1000", 1, 1000, 1_000_000, "GET key:__rand_int__"),
    ("SET tag 1x1000", 1, 1000, 400_000, "SET {tag}:__rand_int__ value"),
    ("SET slots 50x16", 50, 16, 1_000_000, "SET key:__rand_int__ value"),
    ("GET slots 50x16", 50, 16, 2_000_000, "GET key:__rand_int__"),
    ("GET slots 500x1", 500, 1, 500_000, "GET key:__rand_int__"),
    ("GET slots 1x1", 1, 1, 5_000, "GET key:__rand_int__"),
]
OPEN_LOOP_RATES, OPEN_LOOP_SECONDS = (6250, 25000), 4


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def accepts_writes(port: int) -> bool:
    try:
        with socket.create_connection(("127.0.0.1", port), timeout=5) as connection:
            connection.sendall(b"SET key value\r\n")
            return connection.recv(100) == b"+OK\r\n"
    except OSError:
        return False


def wait_for_writable_port(ports: list[int]) -> int:
    for _ in range(300):
        if port := next(filter(accepts_writes, ports), None):
            return port
        time.sleep(0.1)
    raise SystemExit(f"none of the ports {ports} accepts a write")


def run_program(cores: str, *arguments: object) -> str:
    command = ["taskset", "-c", cores, *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def measure_router(options: argparse.Namespace, router_pid: int, leader_port: int) -> None:
    router_port = wait_for_writable_port([options.base_port + ROUTER_PORT_OFFSET])
    for name, connection_count, depth, count, command in CLOSED_LOOPS:
        rates, cpu_seconds = [], -read_cpu_seconds(router_pid)
        for port in (router_port, leader_port):
            flags = ["-p", port, "-c", connection_count, "-P", depth, "-n", count, "-r", 100_000, "--csv"]
            start = time.monotonic()
            run_program(options.client_cores, "valkey-benchmark", *flags, *command.split())
            rates.append(count / (time.monotonic() - start))
        cpu_micros = (cpu_seconds + read_cpu_seconds(router_pid)) / count * 1e6
        print(
            f"{name}: {rates[0]:.0f}/s routed, {rates[1]:.0f}/s direct, {rates[0] / rates[1]:.2f}, {cpu_micros:.1f} us",
            flush=True,
        )
    for rate in OPEN_LOOP_RATES:
        cpu_seconds = -read_cpu_seconds(router_pid)
        flags = ["--seed", f"127.0.0.1:{router_port}", "--workload", "purchase", "--players", 500, "--rate", rate]
        run_program(
            options.client_cores,
            options.binary,
            "bench",
            *flags,
            "--warmup",
            "0s",
            "--duration",
            f"{OPEN_LOOP_SECONDS}s",
        )
        cpu_micros = (cpu_seconds + read_cpu_seconds(router_pid)) / (rate * OPEN_LOOP_SECONDS) * 1e6
        print(f"purchases at {rate}/s: {cpu_micros:.1f} us", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--directory", default=tempfile.gettempdir())
    parser.add_argument("--base-port", type=int, default=7000)
    for name in ("node", "router", "client"):
        parser.add_argument(f"--{name}-cores", required=True, help="a list for taskset")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        flags = ["--shards", 1, "--routers", 0, "--dir", directory, "--base-port", options.base_port, "--detach"]
        run_program(options.node_cores, options.binary, "cluster", "up", *flags)
        try:
            leader_port = wait_for_writable_port([options.base_port + index for index in range(3)])
            command = [
                "taskset",
                "-c",
                options.router_cores,
                options.binary,
                "router",
                "--seed",
                f"127.0.0.1:{leader_port}",
            ]
            command += ["--listen", f"127.0.0.1:{options.base_port + ROUTER_PORT_OFFSET}"]
            command += ["--http-listen", f"127.0.0.1:{options.base_port + MONITORING_PORT_OFFSET}"]
            with subprocess.Popen(command, stderr=subprocess.DEVNULL) as router:
                try:
                    measure_router(options, router.pid, leader_port)
                finally:
                    router.terminate()
        finally:
            run_program(options.node_cores, options.binary, "cluster", "down", "--dir", directory)


if __name__ == "__main__":
    main()
