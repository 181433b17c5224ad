"""Describes the main job: its hosts, its data and the schedule of a run."""

import argparse
import dataclasses
import json
import re
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

Json = dict[str, Any]

BASE_PORT = 7000
ZONES = ("a", "b", "c")
# The step load moves the controllers' leader to this zone.
LOST_ZONE = ZONES[0]


def define_option(default: Any, help_text: str, choices: tuple[str, ...] | None = None) -> Any:
    return dataclasses.field(default=default, metadata={"help": help_text, "choices": choices})


@dataclass(frozen=True)
class Options:
    """A dataclass whose fields are command-line options."""

    @classmethod
    def add_arguments(cls, parser: argparse.ArgumentParser) -> None:
        for field in dataclasses.fields(cls):
            flag, help_text = "--" + field.name.replace("_", "-"), field.metadata["help"] + " (default: %(default)s)"
            if isinstance(field.default, bool):
                parser.add_argument(flag, action=argparse.BooleanOptionalAction, default=field.default, help=help_text)
            else:
                choices = field.metadata["choices"]
                parser.add_argument(
                    flag, type=type(field.default), default=field.default, choices=choices, help=help_text
                )

    @classmethod
    def parse_arguments(cls, arguments: argparse.Namespace) -> Self:
        return cls(**{field.name: getattr(arguments, field.name) for field in dataclasses.fields(cls)})

    def format_arguments(self) -> list[str]:
        flags = []
        for name, value in dataclasses.asdict(self).items():
            name = name.replace("_", "-")
            flags.append(f"--{'' if value else 'no-'}{name}" if isinstance(value, bool) else f"--{name}={value}")
        return flags


@dataclass(frozen=True)
class Setting(Options):
    """What stays the same in all runs on one cluster."""

    nodes_per_machine: int = define_option(6, "nodes on each server; three nodes make a shard")
    memory: str = define_option("384MiB", "memory budget of each node")
    tls: bool = define_option(True, "TLS on the client ports too; the peer ports always have it")
    players: str = define_option("full-size", "players of 300 KB, or of 1 KB", ("full-size", "small"))
    players_per_shard: int = define_option(2000, "number of players for each shard")
    hot_slots: str = define_option("", "slots with further players, which --hot-seconds turns hot, such as 0-199")
    evict: bool = define_option(True, "keep two thirds of each table out of the page cache")
    random_seed: int = define_option(1, "seed of the data and of the traffic")
    node_arguments: str = define_option("", "further arguments of each node")
    router_arguments: str = define_option("", "further arguments of each router")


@dataclass(frozen=True)
class Schedule(Options):
    """One run: a warm-up, steady traffic, a drain and the loss of a zone, its return, and hot slots."""

    rate: int = define_option(48000, "operations per second of all clients together")
    fault: str = define_option("pause", f"what happens to zone {LOST_ZONE}", ("pause", "partition", "kill", "none"))
    warmup_seconds: int = define_option(8, "length of the warm-up")
    steady_seconds: int = define_option(15, "time from the warm-up until the fault")
    outage_seconds: int = define_option(40, "length of the fault")
    return_seconds: int = define_option(20, "time after the zone's return")
    hot_seconds: int = define_option(0, "length of a last phase, in which --hot-slots get half of the traffic")
    drain_count: int = define_option(-1, "shards that are drained just before the fault; -1 is a twelfth")
    import_limit: str = define_option(
        "", "bytes per second that each shard imports, such as 96KB, to prolong the drain"
    )
    pool_size: int = define_option(4096, "connections of each go-redis client; 0 is its default")
    bench_arguments: str = define_option("", "further arguments of slotkv bench, such as '--zipf 1'")

    @property
    def fault_offset(self) -> int:
        return self.warmup_seconds + self.steady_seconds

    @property
    def return_offset(self) -> int:
        return self.fault_offset + self.outage_seconds

    @property
    def hot_offset(self) -> int:
        return self.return_offset + self.return_seconds

    @property
    def end_offset(self) -> int:
        return self.hot_offset + self.hot_seconds

    def list_phases(self) -> list[tuple[str, int, int]]:
        """Returns the name of each phase, and the offsets of its start and its end in seconds."""
        offsets = [0, self.warmup_seconds, self.fault_offset, self.return_offset, self.hot_offset, self.end_offset]
        names = ["warm-up", "steady", "no outage" if self.fault == "none" else "outage", "return", "hot slots"]
        return [phase for phase in zip(names, offsets, offsets[1:], strict=False) if phase[1] < phase[2]]


def expand_hosts(patterns: str) -> list[str]:
    """Expands a list such as "db{0..8},db12"."""
    hosts: list[str] = []
    for pattern in patterns.split(","):
        if match := re.fullmatch(r"(.*)\{(\d+)\.\.(\d+)\}(.*)", pattern):
            prefix, first, last, suffix = match.groups()
            hosts += [f"{prefix}{number:0{len(first)}}{suffix}" for number in range(int(first), int(last) + 1)]
        else:
            hosts.append(pattern)
    return hosts


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


@dataclass(frozen=True)
class Job:
    """The job directory, which every host has a copy of. The thirds of `servers` are the zones."""

    directory: Path
    servers: list[str]
    clients: list[str]
    setting: Setting

    @classmethod
    def read_directory(cls, directory: Path) -> Self:
        stored = json.loads((directory / "job.json").read_text())
        return cls(directory.resolve(), stored["servers"], stored["clients"], Setting(**stored["setting"]))

    def write_description(self) -> None:
        stored = {"servers": self.servers, "clients": self.clients, "setting": dataclasses.asdict(self.setting)}
        (self.directory / "job.json").write_text(json.dumps(stored))

    @property
    def shard_count(self) -> int:
        return len(self.servers) * self.setting.nodes_per_machine // len(ZONES)

    def list_zone_hosts(self, zone: str) -> list[str]:
        zone_size = len(self.servers) // len(ZONES)
        return self.servers[ZONES.index(zone) * zone_size :][:zone_size]

    def format_seeds(self) -> str:
        return ",".join(f"{self.list_zone_hosts(zone)[-1]}:{BASE_PORT}" for zone in ZONES if zone != LOST_ZONE)

    def list_credentials(self) -> list[str]:
        tls_flags = ["--tls-ca", "certs/ca.pem"] if self.setting.tls else []
        return ["--user", "default", "--password-file", "password", *tls_flags]

    def run_program(self, program: str, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Runs "slotkv", the binary under test, or "bench", the load generator."""
        command = [str(self.directory / program), *map(str, arguments)]
        return subprocess.run(command, cwd=self.directory, capture_output=True, text=True, check=False)

    def run_tool(self, *arguments: object, seeds: str = "") -> subprocess.CompletedProcess[str]:
        return self.run_program("slotkv", *arguments, "--seed", seeds or self.format_seeds(), *self.list_credentials())

    def query_cluster(self, *arguments: object, seeds: str = "") -> Any:
        """Returns the JSON report of a command of slotkv, or None if it printed none."""
        return json.loads(self.run_tool(*arguments, "--json", seeds=seeds).stdout or "null")


class StepError(Exception):
    """A step could not do its work."""


def require_success(result: subprocess.CompletedProcess[str]) -> str:
    if result.returncode != 0:
        raise StepError(f"{' '.join(map(str, result.args))} exited with {result.returncode}: {result.stderr[-1000:]}")
    return result.stdout
