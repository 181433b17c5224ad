"""Measures migrations, verify, backup and restore of full-size players on two shards of slotkv or Redis.

Each node has an eighth of the cores, and the load generator gets the rest.
The players are loaded into --dir at the first run.
"""

import argparse
import contextlib
import json
import re
import shlex
import shutil
import subprocess
import threading
import time
from pathlib import Path

from measure import CORES, Node, evict_tables, format_cores, read_cpu_seconds, run_process, send_command, wait_for_reply

NODE_COUNT, REPLICA_COUNT, SLOT_COUNT = 6, 3, 16384
CORES_PER_NODE = len(CORES) // 8
CLIENT_CORES = CORES[NODE_COUNT * CORES_PER_NODE :]
PLAYER_MEGABYTES = 2919
MOVE_FLAGS = (
    "--workload full-size --reuse --load-rate 0 --skip-read-back "
    "--warmup 2s --duration 2s --cutovers 2 --cutover-interval 3s"
)
MOVE_PATTERN = re.compile(
    r"([\d.]+) MB/s; during: longest write ([\d.]+).*?p99.9 ([\d.]+).*after: longest write ([\d.]+)"
)


def get_node_cores(index: int) -> list[int]:
    return CORES[index * CORES_PER_NODE :][:CORES_PER_NODE]


def run_command(command: str) -> str:
    """Returns both outputs."""
    arguments = ["taskset", "-c", format_cores(CLIENT_CORES), *shlex.split(command)]
    result = subprocess.run(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(result.stdout)
    return result.stdout


def start_slotkv(options: argparse.Namespace, stack: contextlib.ExitStack) -> list[Node]:
    directory = f"--dir {options.dir}/slotkv"
    stack.callback(run_command, f"{options.slotkv} cluster down {directory}")
    command = f"{options.slotkv} cluster up --shards 2 {directory} --base-port {options.port} --memory {options.memory}"
    command = f"taskset -c {format_cores(CLIENT_CORES[:CORES_PER_NODE])} {command} --detach --json"
    report = json.loads(subprocess.check_output(shlex.split(command)))
    nodes = [Node(int(p["client_address"].split(":")[1]), p["pid"]) for p in report["processes"] if p["kind"] == "node"]
    for index, node in enumerate(nodes):
        run_command(f"taskset -apc {format_cores(get_node_cores(index))} {node.pid}")
    return nodes


def start_redis(options: argparse.Namespace, stack: contextlib.ExitStack) -> list[Node]:
    nodes = []
    for index, port in enumerate(range(options.port, options.port + NODE_COUNT)):
        directory = Path(options.dir, f"redis-{port}")
        directory.mkdir(parents=True)
        stack.callback(shutil.rmtree, directory)
        command = (
            f"{options.redis} --port {port} --bind 127.0.0.1 --cluster-enabled yes --cluster-port {port + 10} "
            f"--dir {directory} --save '' --logfile log --repl-diskless-sync-delay 0 --shutdown-timeout 0 "
            "--client-output-buffer-limit replica 4gb 4gb 0 --cluster-allow-replica-migration no"
        )
        nodes.append(Node(port, stack.enter_context(run_process(get_node_cores(index), command))))
        wait_for_reply(port, "PING", "PONG")
        send_command(port, f"CLUSTER MEET 127.0.0.1 {options.port} {options.port + 10}")
    for shard, first_slot in enumerate((0, SLOT_COUNT // 2)):
        primary, *replicas = nodes[shard * REPLICA_COUNT :][:REPLICA_COUNT]
        send_command(primary.port, f"CLUSTER ADDSLOTSRANGE {first_slot} {first_slot + SLOT_COUNT // 2 - 1}")
        for replica in replicas:
            wait_for_reply(
                replica.port, f"CLUSTER REPLICATE {send_command(primary.port, 'CLUSTER MYID').split()[1]}", "+OK"
            )
            wait_for_reply(replica.port, "ROLE", "connected")
    for node in nodes:
        wait_for_reply(node.port, "CLUSTER INFO", "cluster_state:ok")
    return nodes


def run_step(options: argparse.Namespace, step: str) -> str:
    name, _, flags = step.partition(" ")
    seed, backup = f"--seed 127.0.0.1:{options.port}", Path(options.dir, "backup")
    if name == "move":
        report = run_command(f"{options.bench or options.slotkv} bench {seed} {MOVE_FLAGS} {flags}")
        moves = MOVE_PATTERN.findall(report)
        return "; ".join(
            f"{rate} MB/s, p99.9 {tail} ms, longest {max(float(during), float(after))} ms"
            for rate, during, tail, after in moves
        )
    if name == "backup":
        shutil.rmtree(backup, ignore_errors=True)
    arguments = {"verify": "", "backup": f"--dir {backup}", "restore": f"--dir {backup} --replace"}[name]
    start = time.monotonic()
    run_command(f"{options.slotkv} {name} {seed} {arguments} {flags}")
    return f"{PLAYER_MEGABYTES / (time.monotonic() - start):.0f} MB/s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Rates are those of 2.9 GB of player data.")
    parser.add_argument("--slotkv", required=True, help="the binary")
    parser.add_argument("--bench", help="another binary for the load generator")
    parser.add_argument("--redis", help="measure this redis-server instead")
    parser.add_argument("--dir", required=True, help="data directory on a disk, which needs 25 GB")
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--memory", default="512MiB", help="of each node")
    parser.add_argument(
        "--evicted-share", type=float, default=0.65, help="part of each table that is kept out of the page cache"
    )
    parser.add_argument("steps", nargs="+", help="move, verify, backup or restore, and further flags of its command")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        nodes = (start_redis if options.redis else start_slotkv)(options, stack)
        stopped = threading.Event()
        stack.callback(stopped.set)
        threading.Thread(target=evict_tables, args=(options.dir, options.evicted_share, stopped)).start()
        for step in options.steps:
            start_seconds = [read_cpu_seconds(node.pid) for node in nodes]
            result = run_step(options, step)
            cpu_seconds = (
                f"{read_cpu_seconds(node.pid) - start:.0f}" for node, start in zip(nodes, start_seconds, strict=True)
            )
            print(f"{step}: {result}; CPU s {' '.join(cpu_seconds)}", flush=True)


if __name__ == "__main__":
    main()
