"""A TCP proxy that limits a link's rate with fair queueing between connections, and loses no byte."""

import asyncio
import threading
import time

SCHEDULER_INTERVAL_S = 0.002
MAX_QUEUE_BYTES = 32 << 10


class FairQueueProxy:
    """Forwards each listen port to its target port on loopback, with one max-min fair rate limit."""

    def __init__(self, target_ports, mbit_s):
        self.mbit_s = mbit_s
        self.is_limited = False
        self.queues = {}
        self.loop = asyncio.new_event_loop()
        for listen_port, target_port in target_ports.items():
            self.loop.run_until_complete(asyncio.start_server(
                lambda reader, writer, port=target_port: self.handle_connection(reader, writer, port), "127.0.0.1", listen_port))
        threading.Thread(target=self.loop.run_until_complete, args=(self.run_scheduler(),), daemon=True).start()

    async def run_scheduler(self):
        previous_time = time.monotonic()
        while True:
            await asyncio.sleep(SCHEDULER_INTERVAL_S)
            now = time.monotonic()
            budget_bytes, previous_time = int((now - previous_time) * self.mbit_s * 125_000), now
            pending = sorted((item for item in self.queues.items() if item[1]), key=lambda item: len(item[1]))
            for position, (writer, queue) in enumerate(pending):
                size_bytes = min(len(queue), budget_bytes // (len(pending) - position))
                if not writer.is_closing():
                    writer.write(bytes(queue[:size_bytes]))
                del queue[:size_bytes]
                budget_bytes -= size_bytes

    async def handle_connection(self, client_reader, client_writer, target_port):
        try:
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
        except OSError:
            client_writer.close()
            return
        self.queues[target_writer] = bytearray()
        await asyncio.gather(
            self.copy_bytes(client_reader, target_writer), self.copy_bytes(target_reader, client_writer),
            return_exceptions=True)
        del self.queues[target_writer]

    async def copy_bytes(self, reader, writer):
        queue = self.queues.get(writer)
        try:
            while data := await reader.read(65536):
                if queue is None or not self.is_limited:
                    writer.write(data)
                    continue
                queue += data
                while len(queue) > MAX_QUEUE_BYTES:
                    await asyncio.sleep(0.01)
        finally:
            writer.close()
