"""A delay on the links between two groups of nodes."""

import asyncio
import contextlib
import functools
import subprocess
import threading
import time

from harness import Process
from leads_support import set_group_id

FIRST_GROUP_ID, PEER_PORT_OFFSET, PROXY_PORT_OFFSET = 5000, 1000, 4000


class LinkDelay:
    """Adds round_trip_seconds between two groups of nodes, which must not have started yet. It limits no throughput."""

    def __init__(self, first_nodes: list[Process], second_nodes: list[Process]) -> None:
        self.round_trip_seconds = 0.0
        loop = asyncio.new_event_loop()
        rules = ["add table ip links", "add chain ip links output { type nat hook output priority -100; }"]
        for index, nodes in enumerate((first_nodes, second_nodes)):
            for node in nodes:
                set_group_id(node, FIRST_GROUP_ID + index)
                peer_port, proxy_port = node.port + PEER_PORT_OFFSET, node.port + PROXY_PORT_OFFSET
                serve = functools.partial(self.serve_connection, peer_port)
                loop.run_until_complete(asyncio.start_server(serve, "127.0.0.1", proxy_port))
                match = f"meta skgid {FIRST_GROUP_ID + 1 - index} tcp dport {peer_port}"
                rules.append(f"add rule ip links output {match} redirect to :{proxy_port}")
        subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def serve_connection(self, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(self.copy_stream(reader, target_writer), self.copy_stream(target_reader, writer))

    async def copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def read_chunks() -> None:
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 20):
                    queue.put_nowait((time.monotonic() + self.round_trip_seconds / 2, data))
            queue.put_nowait((0, b""))

        async def write_chunks() -> None:
            while (chunk := await queue.get())[1]:
                await asyncio.sleep(chunk[0] - time.monotonic())
                writer.write(chunk[1])
            writer.close()

        await asyncio.gather(read_chunks(), write_chunks())
