"""Routers, CPU limits and a checked load for the scripts in this directory."""

import json
import os
import re
import subprocess
import time
from collections import Counter
from pathlib import Path

from harness import BINARY_DIRECTORY, ROUTER_PORT, WORK_DIRECTORY, Process, compute_slot, require_setup, wait_until

LOAD_BINARY = BINARY_DIRECTORY / "counterload"


def start_routers(cluster, options_by_router):
    routers = []
    for index, options in enumerate(options_by_router):
        router = Process(cluster, f"router-{index}", [], ROUTER_PORT - index)
        seeds = ",".join(node.address for node in cluster.nodes[:3])
        router.command = [BINARY_DIRECTORY / "slotkv", "router", "--seed", seeds, "--listen", router.address, *options]
        router.start_process()
        routers.append(router)
    for router in routers:
        require_setup(
            wait_until(lambda router=router: router.run_command("EXISTS", "key") == 0, 60),
            f"{router.address} does not serve",
        )
    return routers


def start_load(routers, **options):
    """Starts counterload. Each keyword is one of its flags."""
    flags = [f"-{name.replace('_', '-')}={value}" for name, value in options.items()]
    addresses = ",".join(router.address for router in routers)
    return subprocess.Popen([LOAD_BINARY, f"-routers={addresses}", *flags], stdout=subprocess.PIPE)


def collect_report(load):
    return json.loads(load.communicate()[0])


def count_errors(seconds):
    return sum((Counter(second["errors"]) for second in seconds), Counter())


def print_report(name, report):
    seconds = report["seconds"]
    print(f"{name}: successes by second {[second['success_count'] for second in seconds]}")
    print(f"  errors by second {[sum(second['errors'].values()) for second in seconds]}")
    print(f"  slowest reply in ms by second {[second['max_millis'] for second in seconds]}")
    print(f"  errors {dict(count_errors(seconds))}")
    print(f"  {report['slow_count']} slow rounds {(report['slow_rounds'] or [])[:4]}")
    print(
        f"  {report['violation_count']} violations {(report['violations'] or [])[:4]}, "
        f"{report['unread_count']} counters unread",
        flush=True,
    )


def find_tags(first_slot, last_slot, count):
    """Returns count hash tags with slots from first_slot to last_slot."""
    tags = (f"t{index}" for index in range(100_000_000))
    matches = (tag for tag in tags if first_slot <= compute_slot(tag) <= last_slot)
    return [next(matches) for _ in range(count)]


def mount_memory_disk(size):
    """Mounts a tmpfs on the work directory, so that other users of the disk cannot delay syncs."""
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", WORK_DIRECTORY], check=True)


def find_idle_core():
    """Returns the permitted core with the most idle time during one second."""

    def read_idle_ticks():
        rows = (line.split() for line in Path("/proc/stat").read_text().splitlines() if re.match(r"cpu\d", line))
        return {int(row[0].removeprefix("cpu")): int(row[4]) for row in rows}

    initial_ticks = read_idle_ticks()
    time.sleep(1)
    final_ticks = read_idle_ticks()
    return max(os.sched_getaffinity(0), key=lambda core: final_ticks[core] - initial_ticks[core])


def pin_nodes(nodes):
    """Makes the nodes share one core. Each has four Go processors, as on a small machine."""
    core = find_idle_core()
    for node in nodes:
        node.command[:0] = ["env", "GOMAXPROCS=4", "taskset", "-c", str(core)]


def starve_nodes(nodes: list[Process], busy_process_count: int) -> None:
    """Makes running nodes share one core with busy processes, and moves this process off that core."""
    core = find_idle_core()
    for node in nodes:
        subprocess.run(["taskset", "-a", "-p", "-c", str(core), str(node.child.pid)], check=True, capture_output=True)
    for _ in range(busy_process_count):
        subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {core})


def enable_tls(cluster):
    """Returns the options that a router needs."""
    directory = WORK_DIRECTORY / "certs"
    subprocess.run(
        [BINARY_DIRECTORY / "slotkv", "certs", "--dir", directory, "--hosts", "127.0.0.1"],
        capture_output=True,
        check=True,
    )
    for process in cluster.nodes + cluster.controllers:
        process.command += ["--tls-dir", directory / "hosts" / "127.0.0.1"]
    options, run_tool = ["--tls-ca", directory / "ca.pem"], cluster.run_tool
    cluster.run_tool = lambda *arguments, **keywords: run_tool(*arguments, *options, **keywords)
    return options
