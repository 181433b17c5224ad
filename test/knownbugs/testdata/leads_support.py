"""Functions for reproductions with routers, archives and shifted wall clocks."""

import datetime
import json
import os
import signal
import struct
import subprocess
import time
from pathlib import Path

from harness import (
    BINARY_DIRECTORY,
    ROUTER_PORT,
    WORK_DIRECTORY,
    Connection,
    ErrorReply,
    Process,
    compute_slot,
    require_setup,
    wait_until,
)

SLOT_COUNT = 16384
ARCHIVE_DIRECTORY = WORK_DIRECTORY / "archive"


class WallClock:
    """The wall clock of processes, which must not have started yet. It needs cc, and does not change the machine's
    clock."""

    def __init__(self, name, processes):
        library_path, self.path = WORK_DIRECTORY / "clock_offset.so", WORK_DIRECTORY / f"{name}.clock"
        if not library_path.exists():
            source_path = Path(__file__).with_name("clock_offset.c")
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        self.path.write_bytes(bytes(8))
        for process in processes:
            process.command = ["env", f"LD_PRELOAD={library_path}", f"CLOCK_OFFSET_FILE={self.path}", *process.command]

    def set_offset(self, offset_seconds):
        with self.path.open("r+b", buffering=0) as file:
            file.write(struct.pack("q", offset_seconds))


def require_clock_offset(node, offset_seconds):
    information = node.run_command("INFO", "server").decode()
    observed_seconds = int(information.split("server_time_usec:")[1].split()[0]) / 1e6 - time.time()
    require_setup(
        abs(observed_seconds - offset_seconds) < 2,
        f"the clock offset is {observed_seconds:.0f} s, expected {offset_seconds}",
    )


def find_key(shard, shard_count, prefix="key"):
    """Returns a key that shard owns in a new cluster of shard_count shards."""
    return next(
        key for index in range(10000) if compute_slot(key := f"{prefix}{index}") * shard_count // SLOT_COUNT == shard
    )


def start_router(cluster, *flags, probe_key="key", port=ROUTER_PORT, seed_nodes=None, group_id=None):
    """Returns the router once it has served a read of probe_key."""
    router = Process(cluster, f"router-{port}", [], port)
    seeds = ",".join(node.address for node in seed_nodes or cluster.nodes)
    router.command = [BINARY_DIRECTORY / "slotkv", "router", "--seed", seeds, "--listen", router.address, *flags]
    if group_id is not None:
        set_group_id(router, group_id)
    router.start_process()
    require_setup(
        wait_until(lambda: router.run_command("EXISTS", probe_key) in (0, 1), 60), "the router does not serve"
    )
    return router


def open_connection(port=ROUTER_PORT, timeout_seconds=60):
    """Returns a connection with a library name, which gets the standard forms of errors."""
    connection = Connection(port, timeout_seconds)
    connection.run_command("CLIENT", "SETINFO", "LIB-NAME", "reproduction")
    return connection


def get_info_field(process, name):
    return int(process.run_command("INFO").split(f"\n{name}:".encode())[1].split()[0])


def is_process_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def restart_router(router):
    """Sends SIGUSR2, and returns once the old process has handed over all connections and exited."""
    pid = get_info_field(router, "process_id")
    os.kill(pid, signal.SIGUSR2)
    require_setup(wait_until(lambda: not is_process_running(pid), 30, 0.01), "the old router did not exit")


def require_replies(connection, commands):
    replies = connection.run_pipeline(commands)
    errors = [reply for reply in replies if isinstance(reply, ErrorReply)]
    require_setup(not errors, f"a command failed: {errors[:1]}")
    return replies


def read_key(cluster, key):
    return cluster.require_leader(key).run_command("GET", key)


def format_time(unix_seconds):
    return datetime.datetime.fromtimestamp(unix_seconds, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def parse_time(text):
    return datetime.datetime.fromisoformat(text).timestamp()


def start_archive(cluster, *options):
    cluster.require_tool("archive", "start", "--dir", ARCHIVE_DIRECTORY, *options)


def list_restorable_ranges(cluster):
    """Returns the first and the last Unix time of each range that 'slotkv archive status' lists."""
    ranges = json.loads(cluster.run_tool("archive", "status", "--json")[1] or "{}").get("restorable") or []
    return [(parse_time(time_range["first"]), parse_time(time_range["last"])) for time_range in ranges]


def wait_until_archived(cluster, unix_seconds, timeout_seconds=40):
    """Returns whether unix_seconds has become restorable within timeout_seconds."""
    return bool(
        wait_until(
            lambda: any(first <= unix_seconds <= last for first, last in list_restorable_ranges(cluster)),
            timeout_seconds,
            0.5,
        )
    )


def restore_to_time(cluster, unix_seconds, *options):
    """Returns the exit code and the output of 'slotkv restore'."""
    return cluster.run_tool("restore", "--dir", ARCHIVE_DIRECTORY, "--to-time", format_time(unix_seconds), *options)


def move_leader(cluster, shard, key, target):
    def is_leader():
        cluster.run_tool("shard", "transfer-leadership", shard, "--to", target.address)
        return cluster.find_leader(key, [target], 2)

    require_setup(wait_until(is_leader, 30), f"{target.address} did not become the leader of shard {shard}")


def step_shard_clock(cluster, clock, key, offset_seconds):
    """Commits a write of key while clock, that of all replicas of its shard, is offset_seconds ahead. It then
    corrects clock."""
    clock.set_offset(offset_seconds)
    require_clock_offset(cluster.require_leader(key), offset_seconds)
    time.sleep(3)
    cluster.write_key(f"{{{key}}}:step", 1)
    clock.set_offset(0)
    time.sleep(3)


def drop_packets(*matches):
    """Replaces the nftables rules by one that drops the packets of each of matches."""
    rules = [
        "flush ruleset",
        "add table inet faults",
        "add chain inet faults output { type filter hook output priority 0; }",
    ]
    rules += [f"add rule inet faults output {match} drop" for match in matches]
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)


def set_group_id(process, group_id):
    """Lets nftables tell the sockets of process from those of others."""
    process.command = ["setpriv", "--regid", str(group_id), "--clear-groups", *process.command]
