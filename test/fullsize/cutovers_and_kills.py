"""Moves a slot of full-size players back and forth behind a router, with cancels, while leaders are killed.

slotkv bench checks every answer, and slotkv verify compares the replicas. The peak disk usage is reported.
"""

import argparse
import json
import os
import random
import shlex
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

from measure import send_command

ROUTER_PORT_OFFSET = 3020


def start_cluster(options: argparse.Namespace) -> list[dict[str, Any]]:
    """Starts the processes that are not running, and returns the nodes."""
    command = f"{options.slotkv} cluster up --shards 2 --memory 512MiB --dir {options.dir} --base-port {options.port}"
    report = json.loads(subprocess.check_output([*shlex.split(command), "--detach", "--json"]))
    return [process for process in report["processes"] if process["kind"] == "node"]


def measure_bytes(paths: list[Path]) -> int:
    """Counts each hard link once."""
    output = subprocess.run(["du", "-scB1", *paths], capture_output=True, text=True, check=False).stdout
    return int(output.split()[-2])


def watch_space(directory: Path, peak_bytes: dict[str, int], stopped: threading.Event) -> None:
    while not stopped.wait(1):
        staging_directories = [directory / "none", *directory.glob("node-*/staging")]
        peak_bytes["all files"] = max(peak_bytes["all files"], measure_bytes([directory]))
        peak_bytes["staged tables"] = max(peak_bytes["staged tables"], measure_bytes(staging_directories))


def kill_leader(nodes: list[dict[str, Any]]) -> None:
    leaders = [node for node in nodes if "master" in send_command(int(node["client_address"].split(":")[1]), "ROLE")]
    os.kill(random.choice(leaders)["pid"], signal.SIGKILL)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slotkv", required=True, help="the binary")
    parser.add_argument("--dir", required=True, type=Path, help="data directory on a disk, which needs 25 GB")
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--players", type=int, default=0, help="players in all; 0 fills four slots")
    parser.add_argument("--cutovers", type=int, default=100)
    parser.add_argument("--kill-interval", type=float, default=15, help="mean seconds between kills")
    options = parser.parse_args()
    peak_bytes, stopped, kill_count = {"all files": 0, "staged tables": 0}, threading.Event(), 0
    seed = f"--seed 127.0.0.1:{options.port + ROUTER_PORT_OFFSET}"
    command = (
        f"{options.slotkv} bench {seed} --client go-redis --workload full-size --rate 3000 --load-rate 0 "
        f"--moving-slots 0 --cutovers {options.cutovers} --cutover-interval 100ms --cancel-every 10 --tolerate-faults"
        + (f" --players {options.players}" if options.players else "")
    )
    try:
        nodes = start_cluster(options)
        threading.Thread(target=watch_space, args=(options.dir, peak_bytes, stopped)).start()
        with subprocess.Popen(shlex.split(command), stderr=subprocess.PIPE, text=True) as bench:
            next(line for line in bench.stderr or () if "measuring" in line)
            threading.Thread(target=sys.stderr.writelines, args=(bench.stderr,)).start()
            while bench.poll() is None:
                time.sleep(random.uniform(0.5, 1.5) * options.kill_interval)
                kill_leader(nodes)
                kill_count += 1
                time.sleep(2)
                nodes = start_cluster(options)
        print(f"{kill_count} kills; peak bytes: {peak_bytes}", flush=True)
        return subprocess.call(shlex.split(f"{options.slotkv} verify {seed}")) or bench.returncode
    finally:
        stopped.set()
        subprocess.run([options.slotkv, "cluster", "down", "--dir", options.dir], capture_output=True, check=False)


if __name__ == "__main__":
    sys.exit(main())
