"""Faults and queries that the scripts of this directory share."""

import asyncio
import os
import re
import signal
import subprocess
import threading
import time

from harness import Connection, remove_durability_markers

REBOOT_SECONDS = 3


def drop_packets(*matches):
    """Replaces the nftables rules by one that drops the packets of each of matches."""
    rules = [
        "flush ruleset",
        "add table inet faults",
        "add chain inet faults output { type filter hook output priority 0; }",
    ]
    rules += [f"add rule inet faults output {match} drop" for match in matches]
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)


def fail_machine(processes):
    """Drops all packets to and from the listening ports of processes, and kills them, as a dead machine does."""
    ports = ", ".join(str(port) for process in processes for port in list_listening_ports(process))
    drop_packets(f"tcp dport {{ {ports} }}", f"tcp sport {{ {ports} }}")
    for process in processes:
        process.stop_process()


def list_listening_ports(process):
    return [process.port, process.port + 1000] if "node" in process.command else [process.port]


def reboot_cleanly(process):
    process.stop_process(signal.SIGTERM)
    remove_durability_markers(process.directory)
    time.sleep(REBOOT_SECONDS)
    process.start_process()


def find_last_election_term(process):
    """Returns the term of the last election that process has won, or 0."""
    return max(map(int, re.findall(r"became the leader.*? term=(\d+)", process.read_log())), default=0)


def find_controller_leader(cluster):
    return max(cluster.controllers, key=find_last_election_term)


def start_limited_link(proxy_port, target_port, bytes_per_second):
    """Limits the sum of the traffic of all connections to bytes_per_second."""
    idle_at = 0

    def compute_delay(byte_count):
        nonlocal idle_at
        idle_at = max(idle_at, time.monotonic() - 0.1) + byte_count / bytes_per_second
        return idle_at - time.monotonic()

    start_proxy(proxy_port, target_port, compute_delay)


def start_proxy(proxy_port, target_port, compute_delay):
    """Forwards the connections of proxy_port to target_port. compute_delay returns the seconds to wait for a read of
    byte_count."""

    async def copy_stream(reader, writer):
        try:
            while data := await reader.read(64 << 10):
                await asyncio.sleep(compute_delay(len(data)))
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        writer.close()

    async def serve_connection(reader, writer):
        try:
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
        except OSError:
            writer.close()
            return
        await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer))

    async def run_proxy():
        await (await asyncio.start_server(serve_connection, "127.0.0.1", proxy_port)).serve_forever()

    threading.Thread(target=lambda: asyncio.run(run_proxy()), daemon=True).start()


def start_steady_writes(cluster, key, value_bytes, bytes_per_second):
    """Overwrites key until the returned event is set."""
    stop_event, value = threading.Event(), os.urandom(value_bytes)

    def write_values():
        due_at = time.monotonic()
        while not stop_event.is_set():
            try:
                connection = Connection(cluster.require_leader(key).port)
                while not stop_event.is_set() and connection.run_command("SET", key, value) == "OK":
                    due_at = max(due_at + value_bytes / bytes_per_second, time.monotonic() - 1)
                    time.sleep(max(due_at - time.monotonic(), 0))
                connection.close()
            except OSError:
                pass
            time.sleep(0.1)

    threading.Thread(target=write_values, daemon=True).start()
    return stop_event


def load_random_values(cluster, tag, total_bytes, value_bytes):
    connection = Connection(cluster.require_leader(tag).port)
    for index in range(total_bytes // value_bytes):
        key, value = f"{{{tag}}}{index}", os.urandom(value_bytes)
        if connection.run_command("SET", key, value) != "OK":
            cluster.write_key(key, value)
    connection.close()


def evict_page_cache(directory):
    """Drops the tables below directory from the page cache, as for a store that is larger than memory."""
    for path in directory.rglob("*.sst"):
        try:
            with path.open("rb") as table:
                os.posix_fadvise(table.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:
            pass
