"""Summarizes the outputs of all hosts: the bad operations by phase, and where the time goes."""

import gzip
import json
import math
import tempfile
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import fmean

from job import LOST_ZONE, Job, Json, Options, Schedule, StepError, define_option
from usage import SHARE_NAMES, Usage, measure_usage, sum_metric_changes

EXIT_CLEAN, EXIT_BAD_OPERATIONS, EXIT_INVALID = 0, 1, 2
MAX_HEALTHY_STOLEN_SHARE = 0.25
MAX_LISTED_COUNT, MAX_LEADER_COLUMN_COUNT = 5, 24
EMPTY_POINT: Json = dict.fromkeys(("count", "failed", "slow", "unknown", "p50_ms", "p90_ms", "p99_ms", "max_ms"), 0)


@dataclass(frozen=True)
class Hardware(Options):
    """The figures from which the limits are computed."""

    link_megabytes: float = define_option(115.0, "megabytes per second of a machine's link")
    round_trip_millis: float = define_option(2.0, "round trip between machines")
    sync_millis: float = define_option(1.0, "duration of an fdatasync")


def read_outputs(directory: Path) -> dict[str, Json]:
    outputs = (json.loads(gzip.decompress(path.read_bytes())) for path in sorted(directory.rglob("*.json.gz")))
    return {output["host"]: output for output in outputs}


def get_quantiles(values: Iterable[float]) -> list[float]:
    """Returns the median, the 90th percentile and the maximum."""
    ordered = sorted(values)
    return [ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.9, 1)]


def format_table(header: Sequence[object], rows: Iterable[Sequence[object]]) -> str:
    lines = [header, ["---"] * len(header), *rows]
    return "\n".join(
        "| " + " | ".join(f"{cell:,}" if isinstance(cell, int) else str(cell) for cell in line) + " |" for line in lines
    )


def format_counts(counts: Counter[str]) -> str:
    return ", ".join(f"{name} {count:,}" for name, count in counts.most_common(MAX_LISTED_COUNT))


def count_bad_operations(report: Json) -> int:
    return int(report["failed_operations"] + report["slow_operations"] + report["wrong_answers"])


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


class Summary:
    """The result of one run. An operation belongs to the phase in which it ended."""

    def __init__(self, job: Job, outputs: dict[str, Json], hardware: Hardware) -> None:
        self.job, self.outputs, self.hardware = job, outputs, hardware
        if "run" not in outputs.get(job.clients[0], {}):
            raise StepError(f"the outputs hold no run of the first client, {job.clients[0]}")
        self.run: Json = outputs[job.clients[0]]["run"]
        self.schedule, self.start_time = Schedule(**self.run["schedule"]), self.run["start_time"]
        self.phases = self.schedule.list_phases()
        self.runs = {
            host: each["run"]
            for host, each in outputs.items()
            if each.get("run", {}).get("start_time") == self.start_time
        }
        self.reports: dict[str, Json] = {host: run["report"] for host, run in self.runs.items() if "report" in run}
        usages = self.measure_hosts(self.reports, self.start_time, self.start_time + self.schedule.end_offset)
        self.starved_clients = [
            host for host, usage in usages.items() if usage.shares["Stolen"] >= MAX_HEALTHY_STOLEN_SHARE
        ]
        self.healthy_clients = [host for host in self.reports if host not in self.starved_clients]
        self.points = self.merge_phases(list(self.reports))
        self.healthy_points = self.merge_phases(self.healthy_clients)
        self.shard_names = {
            address: f"shard {shard}"
            for shard, addresses in self.run.get("replicas", {}).items()
            for address in addresses
        }

    def measure_hosts(self, hosts: Iterable[str], start_time: float, end_time: float) -> dict[str, Usage]:
        usages = {
            host: measure_usage(self.outputs[host]["samples"], start_time, end_time)
            for host in hosts
            if host in self.outputs
        }
        return {host: usage for host, usage in usages.items() if usage}

    def merge_reports(self, reports: list[Json]) -> list[Json]:
        """Returns the timeline in which `slotkv bench merge` has added the points of equal time."""
        if not reports:
            return []
        with tempfile.TemporaryDirectory() as directory:
            paths = [Path(directory, f"{index}.json") for index in range(len(reports))]
            for path, report in zip(paths, reports, strict=True):
                path.write_text(json.dumps(report))
            result = self.job.run_program("bench", "bench", "merge", "--json", *paths)
        if not result.stdout:
            raise StepError(f"slotkv bench merge failed: {result.stderr}")
        return [EMPTY_POINT | point for point in json.loads(result.stdout)["timeline"] or []]

    def find_phase_index(self, point: Json) -> int:
        return sum(point["unix_ms"] / 1000 - self.start_time >= start for _, start, _ in self.phases[1:])

    def merge_phases(self, hosts: list[str]) -> list[Json]:
        """Returns one point for each phase."""
        reports = [self.reports[host] for host in hosts]
        timelines = [
            [point | {"unix_ms": self.find_phase_index(point)} for point in each["timeline"] or []] for each in reports
        ]
        merged = self.merge_reports(
            [each | {"timeline": timeline} for each, timeline in zip(reports, timelines, strict=True)]
        )
        points = [
            next((point for point in merged if point["unix_ms"] == index), dict(EMPTY_POINT))
            for index in range(len(self.phases))
        ]
        # A timeline begins shortly after the traffic.
        for key, total_key in (("failed", "failed_operations"), ("slow", "slow_operations")):
            points[0][key] += sum(each[total_key] for each in reports) - sum(point[key] for point in points)
        return points

    def list_defects(self) -> list[str]:
        """Returns the wrong answers, and everything that makes the run incomplete."""
        defects = [
            f"{host} has no output of this run" for host in self.job.servers + self.job.clients if host not in self.runs
        ]
        defects += [f"{host}: {run['error']}" for host, run in self.runs.items() if "error" in run]
        for host, report in self.reports.items():
            defects += [f"{host}: {error}" for error in report.get("errors", [])]
            if report["wrong_answers"]:
                defects.append(
                    f"{host} got {report['wrong_answers']} wrong answers, such as: {report['wrong_answer_examples'][0]}"
                )
            if report["read_back"]["records"] != report["load"]["records"]:
                defects.append(
                    f"{host} verified {report['read_back']['records']} of {report['load']['records']} records"
                )
            if (
                not report["timeline"]
                or report["timeline"][0]["unix_ms"] / 1000 > self.start_time + self.schedule.warmup_seconds
            ):
                defects.append(f"{host} began its traffic after the warm-up; choose a later --start-at")
        if "verify" not in self.run:
            defects.append("the step verify has not run")
        elif self.run["verify"]["exit_code"] != 0:
            defects.append("slotkv verify failed: " + self.run["verify"]["output"])
        if (
            "drained_shards" in self.run
            and (plan := self.run.get("plan") or {"state": "unknown"})["state"] != "completed"
        ):
            defects.append(f"the plan is {plan['state']}, expected completed: {plan.get('message', '')}")
        return defects

    def get_figures(self) -> Json:
        keys = ("count", "failed", "unknown", "slow", "p50_ms", "p99_ms", "max_ms")
        return {
            "rate": self.schedule.rate,
            "bad_operations": sum(map(count_bad_operations, self.reports.values())),
            "bad_operations_at_healthy_clients": sum(
                count_bad_operations(self.reports[host]) for host in self.healthy_clients
            ),
            "wrong_answers": sum(report["wrong_answers"] for report in self.reports.values()),
            "longest_write_ms": max((report["longest_write_stall_ms"] for report in self.reports.values()), default=0),
            "late_generators": [host for host, report in self.reports.items() if report["generator_behind"]],
            "phases": {
                name: {key: point[key] for key in keys}
                for (name, _, _), point in zip(self.phases, self.points, strict=True)
            },
            "defects": self.list_defects(),
        }

    def get_exit_code(self) -> int:
        figures = self.get_figures()
        return EXIT_INVALID if figures["defects"] else EXIT_BAD_OPERATIONS if figures["bad_operations"] else EXIT_CLEAN

    def count_failures(self, point: Json) -> tuple[Counter[str], Counter[str]]:
        """Returns the failures by reason and by shard."""
        reasons: Counter[str] = Counter()
        shards: Counter[str] = Counter()
        for reason, counts in point.get("failures", {}).items():
            for address, count in counts.items():
                reasons[reason] += count
                shards[self.shard_names.get(address, address)] += count
        return reasons, shards

    def format_timeline(self) -> str:
        observations = {int(each["offset"]): each for each in self.run.get("observations", [])}
        rows = []
        for point in self.merge_reports(list(self.reports.values())):
            offset = round(point["unix_ms"] / 1000 - self.start_time)
            row = [
                offset,
                point["count"],
                *(round(point[key]) for key in ("p50_ms", "p99_ms", "max_ms")),
                point["failed"],
                point["slow"],
            ]
            observation = observations.get(offset, {"leaders": [], "migrations": ""})
            leaders = " ".join(map(str, observation["leaders"]))
            if len(observation["leaders"]) > MAX_LEADER_COLUMN_COUNT:
                leaders = f"{sum(observation['leaders'])}, at most {max(observation['leaders'])}"
            rows.append([*row, round(point.get("generator_delay_ms", 0)), observation["migrations"], leaders])
        header = [
            "Second",
            "Answers",
            "p50 ms",
            "p99",
            "Longest",
            "Failed",
            "Over 2 s",
            "Generator's delay",
            "Migrations",
            "Leaders by server",
        ]
        return format_table(header, rows)

    def format_bad_operations(self) -> str:
        rows = []
        for (name, _, _), point, healthy in zip(self.phases, self.points, self.healthy_points, strict=True):
            counts = [point["count"] + point["failed"], point["failed"], point["unknown"], point["slow"]]
            healthy_counts = f"{healthy['failed']:,}; {healthy['slow']:,} of {healthy['count'] + healthy['failed']:,}"
            rows.append(
                [name, *counts, healthy_counts, round(point["max_ms"]), *map(format_counts, self.count_failures(point))]
            )
        header = [
            "Phase",
            "Operations",
            "Failed",
            "Of them unknown",
            "Over 2 s",
            "At healthy clients",
            "Longest, ms",
            "Reasons",
            "Shards",
        ]
        return format_table(header, rows)

    def format_shares(self, hosts: list[str], start_time: float, end_time: float) -> list[str]:
        usages = self.measure_hosts(hosts, start_time, end_time).values()
        return [f"{fmean(usage.shares[name] for usage in usages):.0%}" if usages else "" for name in SHARE_NAMES]

    def describe_host(self, host: str, start_time: float, end_time: float) -> str:
        usage = self.measure_hosts([host], start_time, end_time).get(host)
        return (
            f"{host} ({', '.join(f'{name.lower()} {usage.shares[name]:.0%}' for name in SHARE_NAMES[2:])})"
            if usage
            else host
        )

    def format_step_row(
        self, label: str, limit: str, start_time: float, durations: dict[str, float], note: str = ""
    ) -> list[str]:
        """The shares are those of the servers, up to the 90th percentile."""
        quantiles, last_name = get_quantiles(durations.values()), max(durations, key=lambda name: durations[name])
        shares = self.format_shares(self.job.servers, start_time, start_time + quantiles[1])
        last = self.describe_host(last_name, start_time, start_time + quantiles[2])
        return [label, limit, *(f"{seconds:.1f} s" for seconds in quantiles), *shares, last + note]

    def format_link_limit(self, byte_count: float) -> str:
        return f"{byte_count / 1e6 / self.hardware.link_megabytes:.1f} s for {byte_count / 1e6:.0f} MB into a machine"

    def list_step_rows(self) -> list[list[str]]:
        rows = []
        for label, step, hosts in (("Formation", "start", self.job.servers), ("Load", "load", self.job.clients)):
            if results := {host: self.outputs[host][step] for host in hosts if step in self.outputs.get(host, {})}:
                start_time = min(result["start_time"] for result in results.values())
                byte_count = 3 * sum(result.get("bytes", 0) for result in results.values()) / len(self.job.servers)
                limit = self.format_link_limit(byte_count) if step == "load" else "under 1 s for two elections"
                error_count = sum(len(result.get("errors", [])) for result in results.values())
                durations = {host: result["end_time"] - start_time for host, result in results.items()}
                rows.append(
                    self.format_step_row(
                        label, limit, start_time, durations, f"; {error_count} loads resumed" if error_count else ""
                    )
                )
        return rows

    def get_drain_start_time(self) -> float:
        """Returns the time at which the plan was resumed, or that of its creation if it had ended by then."""
        resume_time, plan = float(self.run["resume_time"]), self.run["plan"]
        return resume_time if resume_time < parse_time(plan["updated_at"]) else parse_time(plan["created_at"])

    def list_plan_rows(self) -> list[list[str]]:
        """A machine has finished once the last migration into one of its shards has ended."""
        if not (plan := self.run.get("plan")):
            return []
        start_time, migrations = self.get_drain_start_time(), {each["id"]: each for each in self.run["migrations"]}
        byte_counts: Counter[str] = Counter()
        durations: dict[str, float] = {}
        pauses = [0]
        for move in plan["moves"]:
            for address in self.run["replicas"].get(str(move["destination"]), []):
                host = address.rpartition(":")[0]
                byte_counts[host] += move["bytes"]
                if migration := migrations.get(move.get("migration")):
                    durations[host] = max(durations.get(host, 0), parse_time(migration["updated_at"]) - start_time)
                    pauses.append(migration["pause_micros"])
        if not durations:
            return []
        note = f"; the plan ended after {parse_time(plan['updated_at']) - start_time:.1f} s"
        note += f"; longest cutover {max(pauses) / 1000:.0f} ms"
        label = f"A plan of {len(plan['moves'])} moves and {plan['total_bytes'] / 1e6:.0f} MB"
        return [
            self.format_step_row(label, self.format_link_limit(max(byte_counts.values())), start_time, durations, note)
        ]

    def list_request_rows(self) -> list[list[str]]:
        rows, limit = (
            [],
            f"{2 * self.hardware.round_trip_millis + self.hardware.sync_millis:g} ms for two round trips and a sync",
        )
        for index, ((name, start, end), point) in enumerate(zip(self.phases, self.points, strict=True)):
            times, command_millis = (self.start_time + start, self.start_time + end), {}
            for host in self.list_serving_hosts(name):
                changes = (
                    sum_metric_changes(self.runs[host]["metrics"], index)
                    if "metrics" in self.runs.get(host, {})
                    else {}
                )
                if count := changes.get("command_duration_seconds_count"):
                    command_millis[host] = 1000 * changes["command_duration_seconds_sum"] / count
            slowest_hosts = sorted(command_millis, key=lambda host: -command_millis[host])[:2]
            last = "; ".join(
                f"{command_millis[host]:.0f} ms a command on {self.describe_host(host, *times)}"
                for host in slowest_hosts
            )
            latencies = [f"{point['p50_ms']:.1f} ms", f"{point['p90_ms']:.1f} ms", f"99%: {point['p99_ms']:.1f} ms"]
            rows.append(
                [
                    f"A request: {name}",
                    limit,
                    *latencies,
                    *self.format_shares(self.list_serving_hosts(name), *times),
                    last,
                ]
            )
        return rows

    def list_serving_hosts(self, phase_name: str) -> list[str]:
        return [
            host
            for host in self.job.servers
            if phase_name != "outage" or host not in self.job.list_zone_hosts(LOST_ZONE)
        ]

    def format_time_table(self) -> str:
        rows = self.list_step_rows() + self.list_request_rows() + self.list_plan_rows()
        if durations := {host: report["read_back"]["seconds"] for host, report in self.reports.items()}:
            limit = self.format_link_limit(max(report["loaded_bytes"] for report in self.reports.values()))
            rows.append(self.format_step_row("Read-back", limit, self.start_time + self.schedule.end_offset, durations))
        return format_table(["Phase", "Limit", "Half", "90%", "Last", *SHARE_NAMES, "The last ones"], rows)

    def format_costs(self) -> str:
        rows = []
        for index, ((name, start, end), point) in enumerate(zip(self.phases, self.points, strict=True)):
            times, answer_count = (self.start_time + start, self.start_time + end), max(1, point["count"])
            usages = self.measure_hosts(self.outputs, *times).values()
            micros = [
                round(sum(usage.process_micros[kind] for usage in usages) / answer_count)
                for kind in ("node", "router", "bench")
            ]
            packets = f"{sum(usage.sent_packet_count for usage in usages) / answer_count:.1f}"
            link_bytes = max((max(usage.sent_bytes, usage.received_bytes) for usage in usages), default=0)
            link_rate = f"{link_bytes / (end - start) / 1e6:.1f}"
            changes: Counter[str] = Counter()
            for run in self.runs.values():
                changes.update(sum_metric_changes(run["metrics"], index) if "metrics" in run else {})
            waits = [
                f"{timer} {1000 * changes[timer + '_duration_seconds_sum'] / count:.1f}"
                for key, count in sorted(changes.items())
                if count and (timer := key.removesuffix("_duration_seconds_count")) != key
            ]
            events = Counter(
                {key.removesuffix("_total"): round(count) for key, count in changes.items() if key.endswith("_total")}
            )
            client_idle_share = self.format_shares(self.job.clients, *times)[SHARE_NAMES.index("Idle")]
            rows.append(
                [name, *micros, packets, link_rate, client_idle_share, ", ".join(waits), format_counts(+events)]
            )
        header = [
            "Phase",
            "Nodes, µs",
            "Routers, µs",
            "Generators, µs",
            "Packets",
            "Busiest link, MB/s",
            "Clients idle",
            "Mean waits, ms",
            "Events",
        ]
        return format_table(header, rows)

    def format_verdict(self) -> str:
        figures = self.get_figures()
        before_fault = [
            each for each in self.run.get("observations", []) if each["offset"] < self.schedule.fault_offset
        ]
        examples = {
            reason: text
            for report in self.reports.values()
            for reason, text in report.get("reason_examples", {}).items()
        }
        lines = [f"example of {reason}: {text}" for reason, text in examples.items()]
        lines += [f"warning of the cluster at the end: {warning}" for warning in self.run.get("warnings", [])]
        if before_fault and self.schedule.fault != "none":
            lines.append(f"fault: {self.schedule.fault} of zone {LOST_ZONE}")
            lines.append(f"the controllers' leader was in zone {before_fault[-1]['controller_zone']} before the fault")
        if plan := self.run.get("plan"):
            start, end = (
                time - self.start_time for time in (self.get_drain_start_time(), parse_time(plan["updated_at"]))
            )
            lines.append(f"shards {self.run['drained_shards']} were drained from second {start:.1f} to {end:.1f}")
            if not start <= self.schedule.fault_offset <= end:
                lines.append(f"warning: the drain was not running at second {self.schedule.fault_offset}, the fault")
        for label, hosts in (
            ("starved clients", self.starved_clients),
            ("generators that fell behind", figures["late_generators"]),
        ):
            if hosts:
                lines.append(f"{len(hosts)} {label}: {' '.join(hosts[: 4 * MAX_LISTED_COUNT])}")
        lines += [f"DEFECT: {defect}" for defect in figures["defects"][: 4 * MAX_LISTED_COUNT]]
        lines.append(
            f"{self.job.shard_count} shards, {self.job.setting.players} players, {self.schedule.rate:,} ops/s: "
            f"{figures['bad_operations']:,} bad operations, "
            f"{figures['bad_operations_at_healthy_clients']:,} of them at healthy clients; "
            f"longest write {figures['longest_write_ms']:.0f} ms; {figures['wrong_answers']} wrong answers; "
            f"{len(figures['defects'])} defects"
        )
        return "\n".join(lines)

    def format_report(self) -> str:
        sections = {
            "Timeline": self.format_timeline(),
            "Where the time goes": self.format_time_table(),
            "Cost of an operation": self.format_costs(),
            "Bad operations": self.format_bad_operations(),
            "Result": self.format_verdict(),
        }
        return "\n\n".join(f"## {title}\n\n{text}" for title, text in sections.items())
