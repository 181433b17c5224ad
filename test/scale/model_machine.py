"""A machine of the uneven model: a network namespace with its own cores."""

import multiprocessing
import os
import random
import subprocess
import time
from dataclasses import dataclass

from job import require_success
from sampling import read_link_counters

BRIDGE = "bridge0"


def run_command(*arguments: str, input_text: str | None = None) -> str:
    return require_success(subprocess.run(arguments, input=input_text, capture_output=True, text=True, check=False))


def create_bridge() -> None:
    """Needs a network namespace and a mount namespace of its own."""
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
    run_command("ip", "link", "add", BRIDGE, "up", "type", "bridge")


def consume_core(core: int, share: float, burst_seconds: float) -> None:
    """Takes `share` of `core` at real-time priority, in bursts of 0.5 to 1.5 times `burst_seconds`."""
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    generator = random.Random(core)
    while True:
        seconds = burst_seconds * generator.uniform(0.5, 1.5)
        end_time = time.monotonic() + seconds
        while time.monotonic() < end_time:
            pass
        time.sleep(seconds * (1 - share) / share)


@dataclass(frozen=True)
class Machine:
    """`name` is that of the namespace, and of its port on the bridge."""

    name: str
    address: str
    cores: list[int]

    def create_namespace(self) -> None:
        run_command("ip", "netns", "add", self.name)
        run_command(
            "ip",
            "link",
            "add",
            self.name,
            "master",
            BRIDGE,
            "up",
            "type",
            "veth",
            "peer",
            "name",
            "eth0",
            "netns",
            self.name,
        )
        commands = f"link set lo up\nlink set eth0 up\naddress add {self.address}/16 dev eth0\n"
        run_command("ip", "-n", self.name, "-batch", "-", input_text=commands)

    def wrap_command(self, *arguments: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self.name}", *arguments]

    def set_connected(self, is_connected: bool) -> None:
        run_command("ip", "link", "set", self.name, *(["master", BRIDGE] if is_connected else ["nomaster"]))

    def start_neighbor(self, share: float, burst_seconds: float) -> multiprocessing.Process:
        neighbor = multiprocessing.Process(target=consume_core, args=(self.cores[0], share, burst_seconds), daemon=True)
        neighbor.start()
        return neighbor

    def count_link_bytes(self) -> list[int]:
        """Returns the bytes received and sent."""
        return read_link_counters(run_command(*self.wrap_command("cat", "/proc/net/dev")))[:2]

    def limit_link(self, receive_rate: float, send_rate: float) -> None:
        """Limits the bytes per second, behind a queue of 200 ms."""
        for prefix, device, rate in (([], self.name, receive_rate), (self.wrap_command(), "eth0", send_rate)):
            run_command(
                *prefix,
                "tc",
                "qdisc",
                "add",
                "dev",
                device,
                "root",
                "tbf",
                "rate",
                f"{rate:.0f}bps",
                "burst",
                "64k",
                "latency",
                "200ms",
            )

    def remove_link_limit(self) -> None:
        for prefix, device in (([], self.name), (self.wrap_command(), "eth0")):
            run_command(*prefix, "tc", "qdisc", "del", "dev", device, "root")
