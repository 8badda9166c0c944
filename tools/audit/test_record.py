"""Runs the recording client against two silent replicas and one that answers."""

import argparse
import asyncio
import io
import json
import socket
import unittest

from record import Buyer, Recorder, create_events
from transport import Endpoint


class SilentRegionTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.unknown_answer_count = 0
        server = await asyncio.start_server(self.answer_requests, "127.0.0.1", 0)
        self.addCleanup(server.close)
        listeners = {name: socket.create_server(("127.0.0.1", 0)) for name in ("silent-1", "silent-2")}
        for listener in listeners.values():
            self.addCleanup(listener.close)
        listeners["live"] = server.sockets[0]
        endpoints = {name: Endpoint(*listener.getsockname()) for name, listener in listeners.items()}
        self.recorder = Recorder(argparse.Namespace(endpoints=endpoints, poll=[], seed=1), io.StringIO())

    async def asyncTearDown(self):
        for _, writer in self.recorder.endpoints["live"].idle_connections:
            writer.close()

    async def answer_requests(self, reader, writer):
        try:
            while await reader.readuntil(b"\r\n\r\n"):
                outcome = "unknown" if self.unknown_answer_count > 0 else "ok"
                self.unknown_answer_count -= 1
                body = json.dumps({"outcome": outcome, "index": 1, "client_id": "c"})
                writer.write(f"HTTP/1.1 200 OK\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        except (EOFError, asyncio.CancelledError):
            writer.close()

    async def test_creates_events_and_resends_at_the_reachable_replica(self):
        self.assertEqual(list(await create_events(self.recorder)), self.recorder.events)
        self.unknown_answer_count = 6
        answer = await Buyer(self.recorder, "live", "buyer").send_write("e", "create_order", "/orders")

        self.assertEqual(answer["outcome"], "ok")
        records = map(json.loads, self.recorder.output.getvalue().splitlines())
        gateways = [attempt["gateway"] for record in records for attempt in record.get("attempts", [])]
        self.assertEqual(gateways, ["live"] * 9)
