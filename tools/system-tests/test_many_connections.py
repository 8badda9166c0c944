"""Thousands of seat streams and requests at replicas and a gateway, with faults and misbehaving clients."""

import asyncio
import bisect
import contextlib
import json
import os
import random
import re
import resource
import signal
import socket
import struct
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

from harness import Session, SystemTest, mark_slow, require_condition, wait_until
from local_cluster import LocalCluster

SEED = int(os.environ.get("SEED", "1"))
SEAT_COUNT = 4000
WATCHER_COUNT = 1200
# Several times the number of sockets that a client loop reads in one poll.
BACKLOG_CONNECTION_COUNT = 2000
STREAM_REQUEST = "GET /v1/events/gig/seats/stream HTTP/1.1\r\nHost: localhost\r\n"
EVENT_PATTERN = re.compile(rb"event: (\w+)\n(?:id: (.*)\n)?data: (.*)\n\n")
# The manual tells a client to resume elsewhere after this silence.
SILENCE_TIMEOUT_S = 6


class Watcher:
    """Follows the seat stream, and resumes at a random port whenever its connection ends."""

    def __init__(self, ports, generator):
        self.ports = ports
        self.generator = generator
        self.accepts_gzip = generator.random() < 0.5
        self.events = []
        self.resume_token = None
        self.index = 0
        self.saw_deletion = False

    async def follow_stream(self):
        while not self.saw_deletion:
            with contextlib.suppress(OSError, asyncio.IncompleteReadError):
                reader, writer = await asyncio.open_connection("127.0.0.1", self.generator.choice(self.ports))
                try:
                    await self.read_stream(reader, writer)
                finally:
                    writer.transport.abort()
            await asyncio.sleep(self.generator.uniform(0, 1))

    async def read_stream(self, reader, writer):
        writer.write((STREAM_REQUEST + ("Accept-Encoding: gzip\r\n" if self.accepts_gzip else "")
                      + (f"Last-Event-ID: {self.resume_token}\r\n" if self.resume_token else "") + "\r\n").encode())
        head = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), SILENCE_TIMEOUT_S)
        if not head.startswith(b"HTTP/1.1 200"):
            self.saw_deletion = head.startswith(b"HTTP/1.1 404")
            return
        # It raises an error if the trailer has a wrong CRC or length.
        decompressor = zlib.decompressobj(wbits=31) if self.accepts_gzip else None
        text = b""
        while size_bytes := int(await asyncio.wait_for(reader.readuntil(b"\r\n"), SILENCE_TIMEOUT_S), 16):
            chunk = (await reader.readexactly(size_bytes + 2))[:-2]
            text = self.take_events(text + (decompressor.decompress(chunk) if decompressor else chunk))
            if self.generator.random() < 0.002:
                return
            if self.generator.random() < 0.002:
                await asyncio.sleep(3)
        if decompressor and not decompressor.eof:
            raise AssertionError("a complete response has no gzip trailer")

    def take_events(self, text):
        """Records the events through the last one with an id, and returns the remaining text."""
        pending_events, end_offset = [], 0
        for match in EVENT_PATTERN.finditer(text):
            pending_events.append(match.groups())
            if match[2]:
                self.events += pending_events
                pending_events, end_offset = [], match.end()
                self.resume_token = match[2].decode()
                self.index = int(self.resume_token.split("-")[0])
        return text[end_offset:]


@mark_slow
class ManyConnectionsTest(SystemTest):

    def setUp(self):
        super().setUp()
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        if descriptor_limit < 2 * BACKLOG_CONNECTION_COUNT:
            self.skipTest(f"the descriptor limit is {descriptor_limit}")
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
        self.random = random.Random(SEED)
        self.cluster = LocalCluster(self.directory / "local", "regions: {a: 3}\nrtt_ms: {}\n", "--gateways", 1)
        self.addCleanup(self.cluster.stop_cluster)
        self.gateway_id = self.cluster.gateway_ids[0]
        self.session = Session(self.cluster, self.gateway_id)
        self.session.create_event("gig", SEAT_COUNT)

    def count_descriptors(self, member_id):
        return len(os.listdir(f"/proc/{self.cluster.get_pid(member_id)}/fd"))

    def change_seats(self, faults):
        """Orders and refunds until the future faults is done. Returns the states after each write, by index."""
        states, orders, states_by_index = bytearray(b"f" * SEAT_COUNT), [], {0: b"f" * SEAT_COUNT}
        while not faults.done():
            if states.count(b"f") < SEAT_COUNT // 2 or (orders and self.random.random() < 0.4):
                order = orders.pop(self.random.randrange(len(orders)))
                response = self.session.require_write(f"/v1/events/gig/orders/{order['order_id']}/refund", buyer="ada")
                letter = b"f"
            else:
                # A few large orders displace the stream's history.
                response = order = self.session.require_write(
                    "/v1/events/gig/orders", buyer="ada", adjacent=False, count=self.random.choice([1, 1, 2, 3, 500]))
                orders.append(order)
                letter = b"s"
            for seat in order["seats"]:
                states[seat] = letter[0]
            states_by_index[response["index"]] = bytes(states)
            time.sleep(self.random.choice([0, 0, 0.01, 0.1]))
        faults.result()
        return states_by_index

    def inject_faults(self):
        for action, target, repair in [("pause", "leader", "resume"), ("kill", "leader", "restart"),
                                       ("isolate", "a-1", "heal"), ("stop", "a-2", "restart"),
                                       ("pause", self.gateway_id, "resume"), ("kill", self.gateway_id, "restart")]:
            time.sleep(4)
            target = self.cluster.wait_for_leader() if target == "leader" else target
            self.cluster.inject_fault(action, target)
            time.sleep(3)
            self.cluster.inject_fault(repair, *([] if repair == "heal" else [target]))
        time.sleep(4)

    def assert_exact_maps(self, watcher, states_by_index):
        indexes, states, previous_index = list(states_by_index), None, 0
        for name, token, data in watcher.events:
            fields = json.loads(data)
            if name == b"snapshot":
                states = bytearray(fields["states"].encode())
            else:
                letter = ord(fields["state"][0])
                for seat in fields["seats"]:
                    states[seat] = letter
            if token:
                self.assertGreaterEqual(fields["index"], previous_index)
                previous_index = fields["index"]
                expected = states_by_index[indexes[bisect.bisect(indexes, previous_index) - 1]]
                self.assertTrue(states == expected, f"the map differs at index {previous_index}")

    def test_each_watchers_map_is_exact_at_each_id(self):
        cluster = self.cluster
        member_ids = cluster.ids + cluster.gateway_ids
        # Half of the watchers start at the gateway, whose rotation then takes 60 ms.
        ports = [cluster.get_port(item, "http") for item in cluster.ids + 3 * [self.gateway_id]]
        watchers = [Watcher(ports, random.Random(f"{SEED}-{index}")) for index in range(WATCHER_COUNT)]
        initial_count = max(map(self.count_descriptors, member_ids))

        async def follow_streams():
            await asyncio.wait_for(asyncio.gather(*(watcher.follow_stream() for watcher in watchers)), 400)

        with ThreadPoolExecutor(2) as executor:
            following = executor.submit(asyncio.run, follow_streams())
            states_by_index = self.change_seats(executor.submit(self.inject_faults))
            last_index = max(states_by_index)
            wait_until(lambda: following.done() or all(watcher.index >= last_index for watcher in watchers),
                       f"index {last_index} at every watcher", 30)
            self.session.require_write("/v1/events/gig/delete", force=True)
            following.result()
        require_condition(len(states_by_index) > 100, f"only {len(states_by_index)} writes were answered")
        for watcher in watchers:
            self.assertGreaterEqual(watcher.index, last_index)
            self.assert_exact_maps(watcher, states_by_index)
        wait_until(lambda: max(map(self.count_descriptors, member_ids)) < initial_count + 50, "the sockets' release")

    def test_backlog_of_a_paused_server_is_answered_and_executed_once(self):
        cluster = self.cluster
        for member_id in (self.gateway_id, cluster.wait_for_leader()):
            event_id, initial_count = f"gig-{member_id}", self.count_descriptors(member_id)
            self.session.create_event(event_id, SEAT_COUNT)
            path, address = f"/v1/events/{event_id}/orders", ("127.0.0.1", cluster.get_port(member_id, "http"))
            client_ids = [Session(cluster, member_id).client_id for _ in range(4)]
            bodies = [{"client_id": client_ids[index % 4], "sequence": index // 4 + 1, "buyer": "ada", "count": 1}
                      for index in range(BACKLOG_CONNECTION_COUNT)]
            connections = [self.enterContext(socket.create_connection(address, 20)) for _ in bodies]
            wait_until(lambda: self.count_descriptors(member_id) > BACKLOG_CONNECTION_COUNT, "the accepts")
            os.kill(cluster.get_pid(member_id), signal.SIGSTOP)
            for connection, body in zip(connections, map(json.dumps, bodies)):
                connection.sendall(f"POST {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
                                   f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
            for connection in connections[::5]:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                connection.close()
            os.kill(cluster.get_pid(member_id), signal.SIGCONT)
            responses = {}
            for index, connection in enumerate(connections):
                if index % 5:
                    with connection, connection.makefile("rb") as reader:
                        responses[index] = json.loads(reader.read().split(b"\r\n\r\n", 1)[1])
            orders = [cluster.resend_request("a-1", "POST", path, body) for body in bodies]
            for index, response in responses.items():
                if response["outcome"] != "unknown":
                    self.assertEqual(response, orders[index])
            self.assertCountEqual(cluster.list_order_ids(event_id), [order["order_id"] for order in orders])
            wait_until(lambda: self.count_descriptors(member_id) < initial_count + 50, "the sockets' release")
