#!/usr/bin/env python3
"""Runs the main job on any list of hosts: players through routers, while shards are drained and a zone is lost.

Run `prepare` once, and copy the job directory and this directory to every host. Then run `start`, `load`, `run`,
`verify`, `collect` and `stop`, each on all hosts at the same time. `summarize` reads the fetched outputs.
See docs/benchmarking.md.
"""

import argparse
import json
import sys
from pathlib import Path

from job import Job, Schedule, Setting, StepError, expand_hosts
from steps import Host, prepare_job
from summary import EXIT_INVALID, Hardware, Summary, read_outputs

STEP_DESCRIPTIONS = {
    "prepare": "write the job directory",
    "start": "start this host's nodes or router, and its sampler",
    "load": "load the players; repeating the step resumes the load",
    "run": "send the traffic, drain shards and inject the fault, and read everything back",
    "profile": "write a CPU profile of one process",
    "verify": "wait for the end of the drain, and run slotkv verify",
    "collect": "write this host's results, samples and latest log lines into one small file",
    "stop": "kill this host's processes",
    "summarize": "print the tables; exits with 1 after a bad operation, and 2 after a wrong answer or incomplete run",
    "sample": "print a sample each second; start runs this",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    subparsers = parser.add_subparsers(dest="step", required=True)
    steps = {name: subparsers.add_parser(name, help=text, description=text) for name, text in STEP_DESCRIPTIONS.items()}
    for name, step in steps.items():
        step.add_argument("--job-directory", type=Path, required=True, help="the output of prepare")
        if name not in ("prepare", "summarize"):
            step.add_argument("--host", required=True, help="this host's name in --servers or --clients")
            step.add_argument("--work-directory", type=Path, required=True, help="this host's data, logs and samples")
            step.add_argument("--cpus", type=int, nargs="*", default=[], help="the cores of this host (default: all)")
            step.add_argument("--server-wrapper", default="", help="command that slotkv cluster up runs under")
        if name in ("run", "verify", "collect"):
            step.add_argument("--name", default="main", help="distinguishes the runs on one cluster (default: main)")
        if name in ("collect", "profile", "summarize"):
            step.add_argument(
                "--output-directory", type=Path, required=True, help="where the outputs are, at any depth"
            )
    steps["prepare"].add_argument("--servers", required=True, help="hosts such as 'db{0..8}'; each third is a zone")
    steps["prepare"].add_argument("--clients", required=True, help="hosts with a router and a load generator")
    steps["prepare"].add_argument("--binary", type=Path, required=True, help="slotkv for the nodes, routers and tools")
    steps["prepare"].add_argument("--bench-binary", type=Path, help="slotkv for the load generator (default: --binary)")
    Setting.add_arguments(steps["prepare"])
    steps["load"].add_argument("--through-router", action="store_true", help="load through the router, not directly")
    steps["load"].add_argument("--bench-arguments", default="", help="further arguments of slotkv bench")
    steps["run"].add_argument(
        "--start-at", type=int, required=True, help="Unix time of the warm-up, the same on all hosts"
    )
    Schedule.add_arguments(steps["run"])
    steps["summarize"].add_argument("--json", action="store_true", help="print the figures as JSON")
    Hardware.add_arguments(steps["summarize"])
    return parser.parse_args()


def run_host_step(job: Job, arguments: argparse.Namespace) -> None:
    host = Host(job, arguments.host, arguments.work_directory, arguments.cpus, arguments.server_wrapper)
    match arguments.step:
        case "start":
            command = [
                sys.executable,
                "-B",
                str(Path(__file__).resolve()),
                "sample",
                f"--job-directory={job.directory}",
            ]
            host.start_host(
                [
                    *command,
                    f"--host={host.name}",
                    f"--work-directory={host.work_directory}",
                    "--cpus",
                    *map(str, host.cpus),
                ]
            )
        case "sample":
            host.sample_host()
        case "load":
            host.load_players(arguments.through_router, arguments.bench_arguments)
        case "run":
            host.run_schedule(arguments.name, Schedule.parse_arguments(arguments), arguments.start_at)
        case "profile":
            host.profile_process(arguments.output_directory)
        case "verify":
            host.verify_cluster(arguments.name)
        case "collect":
            host.collect_output(arguments.name, arguments.output_directory)
        case "stop":
            host.stop_host()


def run_step(arguments: argparse.Namespace) -> int:
    if arguments.step == "prepare":
        hosts = expand_hosts(arguments.servers), expand_hosts(arguments.clients)
        job = Job(arguments.job_directory.resolve(), *hosts, Setting.parse_arguments(arguments))
        prepare_job(job, arguments.binary, arguments.bench_binary or arguments.binary)
        return 0
    job = Job.read_directory(arguments.job_directory)
    if arguments.step == "summarize":
        summary = Summary(job, read_outputs(arguments.output_directory), Hardware.parse_arguments(arguments))
        print(json.dumps(summary.get_figures()) if arguments.json else summary.format_report())
        return summary.get_exit_code()
    run_host_step(job, arguments)
    return 0


if __name__ == "__main__":
    try:
        sys.exit(run_step(parse_arguments()))
    except (StepError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(EXIT_INVALID)
