"""Samples where a machine's time goes."""

import base64
import contextlib
import os
import re
import ssl
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from job import Job, Json

METRIC_PATTERN = re.compile(
    r"^slotkv_(\w+_duration_seconds_(?:sum|count)|\w*refusals_total|raft_leader_changes_total)(\{.*\})? (\S+)$",
    re.MULTILINE,
)
METRICS_TIMEOUT_SECONDS = 2


def list_process_ids(work_directory: Path) -> dict[str, int]:
    """Returns the IDs in the pid files, by the name of the process, such as "node-7000"."""
    paths = [*work_directory.glob("*.pid"), *work_directory.glob("cluster/*.pid")]
    return {path.stem: int(fields[0]) for path in paths if (fields := path.read_text().split())}


class Sampler:
    """Reads cumulative counters. `cpus` restricts the machine to these cores, if it is not empty."""

    def __init__(self, work_directory: Path, cpus: list[int]) -> None:
        self.work_directory = work_directory
        self.cpu_labels = {f"cpu{cpu}" for cpu in cpus} or {"cpu"}
        # Processes that have ended keep their entry, so that the sums never decrease.
        self.process_ticks: dict[tuple[str, int], int] = {}

    def read_cpu_ticks(self) -> list[int]:
        """Returns user, nice, system, idle, iowait, irq, softirq and steal."""
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        return [sum(int(row[index]) for row in rows if row[0] in self.cpu_labels) for index in range(1, 9)]

    def read_process_ticks(self) -> dict[str, int]:
        for name, process_id in list_process_ids(self.work_directory).items():
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{process_id}/stat").read_text().split()
                self.process_ticks[name.split("-")[0], process_id] = int(fields[13]) + int(fields[14])
        totals: Counter[str] = Counter()
        for (kind, _), ticks in self.process_ticks.items():
            totals[kind] += ticks
        return totals

    def take_sample(self) -> Json:
        return {
            "time": round(time.time(), 1),
            "cpu": self.read_cpu_ticks(),
            "processes": self.read_process_ticks(),
            "link": read_link_counters(Path("/proc/net/dev").read_text()),
        }


def read_link_counters(device_table: str) -> list[int]:
    """Returns the bytes received, bytes sent and packets sent of the busiest device."""
    # A sum would count the traffic of a tunnel twice.
    rows = [line.replace(":", " ").split() for line in device_table.splitlines()[2:]]
    return [max((int(row[index]) for row in rows if row[0] != "lo"), default=0) for index in (1, 9, 10)]


def evict_tables(work_directory: Path) -> None:
    """Drops two thirds of each table from the page cache, as in a shard that exceeds its machine's memory."""
    for directory, _, names in os.walk(work_directory / "cluster"):
        for path in (Path(directory, name) for name in names if name.endswith(".sst")):
            with contextlib.suppress(OSError), path.open("rb") as table:
                os.posix_fadvise(table.fileno(), 0, path.stat().st_size * 2 // 3, os.POSIX_FADV_DONTNEED)


class Monitor:
    """Reads the monitoring endpoints of a machine's processes."""

    def __init__(self, job: Job, ports: list[int]) -> None:
        context = ssl.create_default_context(cafile=job.directory / "certs/ca.pem")
        context.check_hostname = False  # The certificates name the machine, and these connections use loopback.
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        token = base64.b64encode(b"default:" + (job.directory / "password").read_bytes().strip()).decode()
        self.opener.addheaders = [("Authorization", f"Basic {token}")]
        self.scheme, self.ports = "https" if job.setting.tls else "http", ports

    def fetch_path(self, port: int, path: str, timeout: float) -> bytes:
        with self.opener.open(f"{self.scheme}://127.0.0.1:{port}{path}", timeout=timeout) as response:
            return bytes(response.read())

    def read_process_metrics(self, port: int) -> dict[str, float]:
        try:
            text = self.fetch_path(port, "/metrics", METRICS_TIMEOUT_SECONDS).decode()
        except OSError:
            return {}
        metrics: dict[str, float] = {}
        for name, labels, value in METRIC_PATTERN.findall(text):
            if "command=" not in labels:
                metrics[name] = round(metrics.get(name, 0) + float(value), 3)
        return metrics

    def read_metrics(self) -> list[dict[str, float]]:
        """Returns the metrics of each process, which are empty if it does not answer."""
        with ThreadPoolExecutor() as pool:
            return list(pool.map(self.read_process_metrics, self.ports))
