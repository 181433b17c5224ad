"""Turns the cumulative samples of machines into shares of their time."""

from collections import Counter
from dataclasses import dataclass

from job import Json

SHARE_NAMES = ("Computing", "Sending", "Other", "On disk", "Idle", "Stolen")
MICROS_PER_TICK = 10_000


@dataclass(frozen=True)
class Usage:
    """What one machine did between two samples."""

    # The keys are SHARE_NAMES, and the values add up to 1.
    shares: dict[str, float]
    process_micros: Counter[str]
    received_bytes: int
    sent_bytes: int
    sent_packet_count: int


def measure_usage(samples: list[Json], start_time: float, end_time: float) -> Usage | None:
    """Computing is the job's processes, sending is interrupts, and other is the rest, as of a tunnel or neighbor."""
    if not samples or end_time < samples[0]["time"] or start_time > samples[-1]["time"]:
        return None
    first, last = (min(samples, key=lambda sample: abs(sample["time"] - time)) for time in (start_time, end_time))
    ticks = [after - before for before, after in zip(first["cpu"], last["cpu"], strict=True)]
    if sum(ticks) <= 0:
        return None
    user, nice, system, idle, io_wait, hard_interrupts, soft_interrupts, stolen = ticks
    process_ticks: Counter[str] = Counter(last["processes"]) - Counter(first["processes"])
    # The time of a process includes the interrupts that it ran.
    computing = min(process_ticks.total() - process_ticks["sampler"], user + nice + system)
    parts = (computing, hard_interrupts + soft_interrupts, user + nice + system - computing, io_wait, idle, stolen)
    return Usage(
        {name: part / sum(ticks) for name, part in zip(SHARE_NAMES, parts, strict=True)},
        Counter({kind: count * MICROS_PER_TICK for kind, count in process_ticks.items()}),
        *(after - before for before, after in zip(first["link"], last["link"], strict=True)),
    )


def sum_metric_changes(readings: list[list[dict[str, float]]], phase_index: int) -> dict[str, float]:
    """Sums the increases within a phase, over the processes that answered at both of its ends."""
    changes: dict[str, float] = {}
    for before, after in zip(readings[phase_index], readings[phase_index + 1], strict=True):
        for name, value in after.items() if before else []:
            changes[name] = changes.get(name, 0) + max(0, value - before.get(name, 0))
    return changes
