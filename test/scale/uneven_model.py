#!/usr/bin/env python3
"""Runs the main job on a model of uneven machines: each is a network namespace with one core, and some are slow.

A zone fails just after the start of a drain. The run uses the cores of its affinity mask, and needs root and iproute2.
The exit code is 1 after a bad operation, and 2 after a wrong answer or an incomplete run. See docs/benchmarking.md.
"""

import argparse
import contextlib
import json
import math
import os
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from job import (
    LOST_ZONE,
    ZONES,
    Job,
    Json,
    Options,
    Schedule,
    Setting,
    StepError,
    define_option,
    require_success,
    sleep_until,
)
from model_machine import Machine, create_bridge, run_command
from steps import prepare_job
from summary import EXIT_BAD_OPERATIONS, EXIT_CLEAN, EXIT_INVALID, Hardware, Summary, read_outputs

CORES_PER_ZONE_MACHINE = 8
# The default rate and number of players, for each shard.
SHARD_DEFAULTS = {"small": (2000, 2000), "full-size": (1000, 400)}
# A neighbor's share of the core, and the mean length of its bursts in seconds.
NEIGHBORS = {"cpu": (0.65, 0.013), "pauses": (0.2, 0.4)}
SLOW_SYNC_MICROS = 20_000
# A slow link receives the logs of the machine's replicas one and a half times, and sends less than its leaders did.
RECEIVE_FACTOR, SEND_FACTOR = 1.5, 0.6
MAX_TRIAL_COUNT, SEARCH_FACTOR, SEARCH_PRECISION = 8, 1.5, 1.12
# The namespaces end every process and mount. Their first process is a shell, which reaps the orphaned servers.
UNSHARE_COMMAND = [
    "unshare",
    "--net",
    "--mount",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
    "bash",
    "-c",
    '"$@"; exit $?',
    "bash",
]
MODEL_HARDWARE = Hardware(link_megabytes=1000, round_trip_millis=0.05, sync_millis=0)


@dataclass(frozen=True)
class Model(Options):
    """The machines."""

    machines_per_zone: int = define_option(
        0, f"servers of one core in each zone; 0 is one for every {CORES_PER_ZONE_MACHINE} cores"
    )
    clients: int = define_option(
        0, "machines with a router and go-redis, which share the other cores; 0 is one for every 5"
    )
    slowness: str = define_option(
        "cpu",
        "a neighbor takes 65%% of the core, or 0.4 s of every 2 s; the link is too slow for leaders; syncs take 20 ms",
        ("cpu", "pauses", "link", "disk", "none"),
    )
    slow_machines: int = define_option(
        0, "slow servers, in the surviving zones; 0 is 2, or 1 with one server in a zone"
    )
    data_directory: str = define_option("", "directory on a disk for the data, instead of a tmpfs")


def create_machines(model: Model, cores: list[int]) -> tuple[list[Machine], list[Machine]]:
    """Returns the servers and the clients."""
    zone_size = model.machines_per_zone or max(1, len(cores) // CORES_PER_ZONE_MACHINE)
    server_count = len(ZONES) * zone_size
    client_cores = cores[server_count:]
    client_count = model.clients or max(1, len(client_cores) // 5)
    if min(zone_size, client_count) < 1 or len(client_cores) < client_count:
        raise StepError(
            f"{server_count} servers and {client_count} clients do not fit the {len(cores)} cores of the affinity mask"
        )
    servers = [
        Machine(f"server{index}", f"10.0.{index // zone_size + 1}.{index % zone_size + 1}", [cores[index]])
        for index in range(server_count)
    ]
    clients = [
        Machine(f"client{index}", f"10.0.9.{index + 1}", client_cores[index::client_count])
        for index in range(client_count)
    ]
    return servers, clients


class Trial:
    """One run on a new cluster. It runs the steps of main_job.py on all machines, as an operator would."""

    def __init__(self, model: Model, setting: Setting, schedule: Schedule, directory: Path) -> None:
        self.model, self.schedule, self.directory = model, schedule, directory
        self.servers, self.clients = create_machines(model, sorted(os.sched_getaffinity(0)))
        self.job = Job(
            directory / "job", [each.address for each in self.servers], [each.address for each in self.clients], setting
        )
        self.lost_machines = [each for each in self.servers if each.address in self.job.list_zone_hosts(LOST_ZONE)]
        survivors, zone_size = (
            [each for each in self.servers if each not in self.lost_machines],
            len(self.lost_machines),
        )
        slow_count = 0 if model.slowness == "none" else model.slow_machines or min(2, zone_size)
        if not 0 <= slow_count <= zone_size:
            raise StepError(f"--slow-machines is {slow_count}, expected at most the {zone_size} servers of a zone")
        # They alternate between the two zones, and have different positions in them.
        self.slow_machines = [survivors[index % 2 * zone_size + index] for index in range(slow_count)]

    def run_host_step(self, machine: Machine, step: str, *flags: str) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-B", str(Path(__file__).with_name("main_job.py")), step, *flags]
        command += [
            f"--job-directory={self.job.directory}",
            f"--host={machine.address}",
            f"--work-directory={self.directory / machine.name}",
        ]
        if self.model.slowness == "disk" and machine in self.slow_machines:
            injection = f"-e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit={SLOW_SYNC_MICROS}"
            command.append(
                f"--server-wrapper=strace --daemonize --follow-forks --seccomp-bpf --output=/dev/null {injection}"
            )
        command += ["--cpus", *map(str, machine.cores)]
        return subprocess.run(machine.wrap_command(*command), capture_output=True, text=True, check=False)

    def run_step(self, step: str, *flags: str) -> list[subprocess.CompletedProcess[str]]:
        print(f"{time.strftime('%T')} {step}", file=sys.stderr, flush=True)
        machines = self.servers + self.clients
        with ThreadPoolExecutor(len(machines)) as pool:
            return list(pool.map(lambda machine: self.run_host_step(machine, step, *flags), machines))

    def require_step(self, step: str, *flags: str) -> None:
        for result in self.run_step(step, *flags):
            require_success(result)

    def slow_down_machines(self, start_time: int, cleanups: contextlib.ExitStack) -> None:
        """Waits for the end of the warm-up, whose second half shows what the links carry."""
        measured_seconds = self.schedule.warmup_seconds / 2
        sleep_until(start_time + measured_seconds)
        earlier_counts = [machine.count_link_bytes() for machine in self.slow_machines]
        sleep_until(start_time + self.schedule.warmup_seconds)
        for machine, (earlier_received, earlier_sent) in zip(self.slow_machines, earlier_counts, strict=True):
            if self.model.slowness in NEIGHBORS:
                cleanups.callback(machine.start_neighbor(*NEIGHBORS[self.model.slowness]).kill)
            elif self.model.slowness == "link":
                received, sent = machine.count_link_bytes()
                receive_rate, send_rate = (
                    (received - earlier_received) / measured_seconds,
                    (sent - earlier_sent) / measured_seconds,
                )
                machine.limit_link(RECEIVE_FACTOR * receive_rate, SEND_FACTOR * send_rate)
                cleanups.callback(machine.remove_link_limit)

    def run_schedule(self, start_time: int) -> None:
        """The slowness ends with the traffic. A host's error in this step is in its output."""
        with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as cleanups:
            pool.submit(self.run_step, "run", f"--start-at={start_time}", *self.schedule.format_arguments())
            self.slow_down_machines(start_time, cleanups)
            for offset, is_connected in ((self.schedule.fault_offset, False), (self.schedule.return_offset, True)):
                sleep_until(start_time + offset)
                for machine in self.lost_machines if self.schedule.fault == "partition" else []:
                    machine.set_connected(is_connected)
            sleep_until(start_time + self.schedule.end_offset)

    def run_job(self, binary: Path, bench_binary: Path, output_directory: Path) -> Summary:
        if not self.model.data_directory:
            run_command("mount", "-t", "tmpfs", "tmpfs", str(self.directory))
        create_bridge()
        for machine in self.servers + self.clients:
            machine.create_namespace()
        # The steps and the samplers must not use the servers' cores.
        os.sched_setaffinity(0, [core for client in self.clients for core in client.cores])
        prepare_job(self.job, binary, bench_binary)
        self.require_step("start")
        load_start_time = time.time()
        self.require_step("load")
        # The run loads small players again, and adopts full-size ones.
        self.run_schedule(math.ceil(time.time() + 2 + min(time.time() - load_start_time, 6)))
        self.require_step("verify")
        self.require_step("collect", f"--output-directory={output_directory}")
        self.require_step("stop")
        return Summary(self.job, read_outputs(output_directory), MODEL_HARDWARE)


def run_trial_in_namespaces(arguments: argparse.Namespace) -> int:
    trial = Trial(
        Model.parse_arguments(arguments),
        Setting.parse_arguments(arguments),
        Schedule.parse_arguments(arguments),
        arguments.trial_directory,
    )
    summary = trial.run_job(arguments.binary, arguments.bench_binary, arguments.output_directory)
    slow_hosts = " ".join(machine.address for machine in trial.slow_machines)
    report = f"{summary.format_report()}\nslowness: {trial.model.slowness} {slow_hosts}\n"
    (arguments.output_directory / "summary.md").write_text(report)
    (arguments.output_directory / "summary.json").write_text(json.dumps(summary.get_figures()))
    print(report, flush=True)
    return summary.get_exit_code()


def run_trial(arguments: argparse.Namespace, rate: int, output_directory: Path) -> int:
    """Runs this program again in new namespaces, and returns its exit code."""
    with tempfile.TemporaryDirectory(dir=arguments.data_directory or None) as directory:
        command = [*UNSHARE_COMMAND, sys.executable, "-B", __file__, *sys.argv[1:], f"--rate={rate}"]
        exit_code = subprocess.call(
            [*command, f"--trial-directory={Path(directory).resolve()}", f"--output-directory={output_directory}"]
        )
    return exit_code if (output_directory / "summary.json").exists() else EXIT_INVALID


def search_clean_rate(first_rate: int, is_clean: Callable[[int], bool]) -> tuple[int, int | None]:
    """Returns the highest rate that was clean, or 0, and the lowest above it that was not, if any."""
    clean_rate, bad_rate, rate = 0, None, first_rate
    for _ in range(MAX_TRIAL_COUNT):
        if is_clean(rate):
            clean_rate = rate
        else:
            bad_rate = rate
        if bad_rate is None:
            rate = round(rate * SEARCH_FACTOR)
        elif clean_rate == 0:
            rate = round(rate / SEARCH_FACTOR)
        elif bad_rate > clean_rate * SEARCH_PRECISION:
            rate = round(math.sqrt(clean_rate * bad_rate))
        else:
            break
    return clean_rate, bad_rate


def report_clean_rate(arguments: argparse.Namespace, output_directory: Path) -> int:
    trials: list[Json] = []

    def is_clean(rate: int) -> bool:
        trial_directory = output_directory / f"rate-{rate}"
        if (exit_code := run_trial(arguments, rate, trial_directory)) == EXIT_INVALID:
            raise StepError(f"the run at {rate} ops/s had a wrong answer or is incomplete")
        trials.append(json.loads((trial_directory / "summary.json").read_text()))
        return exit_code == EXIT_CLEAN

    clean_rate, bad_rate = search_clean_rate(arguments.rate, is_clean)
    for trial in trials:
        note = "; a generator fell behind" if trial["late_generators"] else ""
        print(f"{trial['rate']} ops/s: {trial['bad_operations']} bad operations{note}")
    print(f"clean rate: {clean_rate} ops/s; lowest rate with a bad operation: {bad_rate or 'none'}")
    return EXIT_CLEAN if clean_rate else EXIT_BAD_OPERATIONS


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, required=True, help="slotkv for the nodes, routers and tools")
    parser.add_argument("--bench-binary", type=Path, help="slotkv for the load generator (default: --binary)")
    parser.add_argument(
        "--search", action="store_true", help="search for the highest rate without a bad operation, from --rate on"
    )
    parser.add_argument(
        "--output-directory", type=Path, help="new directory that keeps the summaries, samples and logs"
    )
    parser.add_argument("--trial-directory", type=Path, help=argparse.SUPPRESS)
    for options in (Model, Setting, Schedule):
        options.add_arguments(parser)
    parser.set_defaults(tls=False, evict=False, memory="256MiB", players="small", players_per_shard=0, rate=0)
    parser.set_defaults(outage_seconds=20, return_seconds=17)
    parser.epilog = f"For each shard, --rate 0 and --players-per-shard 0 select these values: {SHARD_DEFAULTS}."
    arguments = parser.parse_args()
    servers, _ = create_machines(Model.parse_arguments(arguments), sorted(os.sched_getaffinity(0)))
    default_rate, default_player_count = SHARD_DEFAULTS[arguments.players]
    arguments.rate = arguments.rate or default_rate * len(servers) * arguments.nodes_per_machine // len(ZONES)
    arguments.players_per_shard = arguments.players_per_shard or default_player_count
    arguments.bench_binary = arguments.bench_binary or arguments.binary
    if arguments.slowness == "link" and arguments.warmup_seconds < 1:
        parser.error("--slowness link measures the links during the warm-up, and needs --warmup-seconds of at least 1")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    if arguments.trial_directory:
        return run_trial_in_namespaces(arguments)
    with tempfile.TemporaryDirectory() as default_directory:
        output_directory = (arguments.output_directory or Path(default_directory, "output")).resolve()
        output_directory.mkdir(parents=True)
        return (
            report_clean_rate(arguments, output_directory)
            if arguments.search
            else run_trial(arguments, arguments.rate, output_directory)
        )


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (StepError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
    except Exception:
        traceback.print_exc()
    sys.exit(EXIT_INVALID)
