"""Routers, RESP3 connections and slot movements for the scripts of this directory."""

import os
import re
import signal
import socket
import threading
import time

from harness import (
    BINARY_DIRECTORY,
    ROUTER_PORT,
    Connection,
    ErrorReply,
    Process,
    encode_command,
    require_setup,
    wait_until,
)

# The slot whose leader carries the cluster-wide channels.
CHANNEL_SLOT = 0


class Push(list):
    """The elements of a RESP3 push."""


class Resp3Connection(Connection):
    """A connection that has sent HELLO 3. run_command collects the pushes that precede a reply in pushes."""

    def __init__(self, port, timeout_seconds=60):
        super().__init__(port, timeout_seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.pushes = []
        self.run_command("HELLO", 3)

    def read_value(self):
        line = self.reader.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the server closed the connection")
        kind, body = line[:1], line[1:-2]
        if kind == b"-":
            return ErrorReply(body.decode(errors="replace"))
        if kind in b"+,#(":
            return body.decode(errors="replace")
        if kind == b":":
            return int(body)
        if kind == b"_" or int(body) < 0:
            return None
        if kind in b"$=":
            return self.reader.read(int(body) + 2)[:-2]
        elements = [self.read_value() for _ in range(int(body) * (2 if kind == b"%" else 1))]
        return Push(elements) if kind == b">" else elements

    def read_reply(self):
        while isinstance(value := self.read_value(), Push):
            self.pushes.append(value)
        return value


class Subscriber(Resp3Connection):
    """Reads the messages of its topics on a thread, and appends (channel, the first 64 bytes of the payload) to
    messages."""

    def __init__(self, port, command, *topics):
        super().__init__(port, None)
        self.messages, self.is_disconnected = [], False
        self.socket.sendall(encode_command(command, *topics))
        for _ in topics:
            confirmation = self.read_value()
            require_setup(isinstance(confirmation, Push), f"{command} got {confirmation}")
        threading.Thread(target=self.receive_messages, daemon=True).start()

    def receive_messages(self):
        try:
            while True:
                push = self.read_value()
                self.messages.append((push[-2], push[-1][:64]))
        except OSError:
            self.is_disconnected = True

    def wait_until_idle(self, idle_seconds=2):
        message_count = -1
        while message_count != len(self.messages):
            message_count = len(self.messages)
            time.sleep(idle_seconds)


def start_router(cluster, *flags, port=ROUTER_PORT):
    router = Process(cluster, f"router-{port}", [], port)
    seeds = ",".join(node.address for node in cluster.nodes)
    router.command = [BINARY_DIRECTORY / "slotkv", "router", "--seed", seeds, "--listen", router.address, *flags]
    router.start_process()
    require_setup(wait_until(lambda: isinstance(router.run_command("DBSIZE"), int), 60), "the router does not serve")
    return router


def get_router_pid(router):
    return int(re.search(rb"process_id:(\d+)", router.run_command("INFO", "server"))[1])


def restart_router(router):
    """Sends SIGUSR2, and waits until the successor has every connection."""
    finished_count = router.read_log().count("has no connections left")
    os.kill(get_router_pid(router), signal.SIGUSR2)
    require_setup(
        wait_until(lambda: router.read_log().count("has no connections left") > finished_count, 30, 0.05),
        "the router's handover did not end",
    )


def migrate_slots(cluster, slots, shard):
    cluster.require_tool("migrate", "--slots", slots, "--to", shard, "--observe", "0s")


def migrate_until_cutover(cluster, shard):
    """Migrates CHANNEL_SLOT to shard, and returns as soon as its former owner redirects the empty key, which is in
    that slot."""
    source = Connection(cluster.require_leader("").port)
    cluster.require_tool("migrate", "--slots", CHANNEL_SLOT, "--to", shard, "--detach")
    deadline = time.monotonic() + 30
    while source.run_command("EXISTS", "") == 0:
        require_setup(time.monotonic() < deadline, "the slot did not move")


def transfer_leadership(cluster, shard):
    cluster.require_tool("shard", "transfer-leadership", shard)
