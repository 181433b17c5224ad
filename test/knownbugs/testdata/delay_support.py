"""Proxies with a delay, for nodes that advertise them."""

import asyncio
import threading
import time

PROXY_PORT_OFFSET = 4000


class DelayedLink:
    """Proxies that delay each direction without limiting its throughput."""

    def __init__(self) -> None:
        self.delay_seconds = 0.0

    def start_proxy(self, target_port: int) -> str:
        async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            queue = asyncio.Queue()

            async def write_chunks() -> None:
                while (item := await queue.get())[1]:
                    while (delay := item[0] - time.monotonic()) > 0:
                        await asyncio.sleep(delay)
                    writer.write(item[1])
                writer.close()

            task = asyncio.create_task(write_chunks())
            try:
                while data := await reader.read(1 << 20):
                    queue.put_nowait((time.monotonic() + self.delay_seconds, data))
            except OSError:
                pass
            queue.put_nowait((0, b""))
            await task

        async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
            except OSError:
                writer.close()
                return
            await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer))

        async def run_proxy() -> None:
            server = await asyncio.start_server(serve_connection, "127.0.0.1", target_port + PROXY_PORT_OFFSET)
            await server.serve_forever()

        threading.Thread(target=lambda: asyncio.run(run_proxy()), daemon=True).start()
        return f"127.0.0.1:{target_port + PROXY_PORT_OFFSET}"
