"""Large valid requests and stalled clients against the smallest documented heap."""

import collections
import concurrent.futures
import contextlib
import socket
import time

from grpc_connection import GrpcConnection, encode_field
from harness import Session, SystemTest, mark_slow, poll_until

LOAD_DURATION_S = 5
SECTIONS = [{"name": f"s{section}", "rows": [{"name": f"r{row}", "seats": 4} for row in range(50)]}
            for section in range(500)]
# The field numbers of the operations in the message Request.
CREATE_CLIENT, EXTEND_HOLD, APPEND_RECORD, GET_SEAT, GET_SEAT_RANGE = 2, 10, 13, 14, 15
EVENT_FIELD = encode_field(1, "gig")


def encode_batch(operation, requests):
    return b"".join(encode_field(1, encode_field(operation, request)) for request in requests)


class Loads:
    """Each send_ method is one client's work at a-1, which its threads repeat."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.stalled_connections = []
        self.hold_id = Session(cluster).require_write(
            "/v1/events/map/holds", buyer="b", seats=list(range(90_000, 91_000)))["hold_id"]
        self.thread_counts = {
            self.send_records: 16, self.send_extensions: 4, self.send_client_ids: 3,
            self.send_seat_reads: 4, self.send_events: 16, self.send_map_reads: 32,
            self.send_feed_reads: 64, self.send_unread_http: 2, self.send_unread_calls: 2,
            self.send_partial_messages: 2, self.send_idle_streams: 12}

    def create_client_id(self):
        return self.cluster.send_request("a-1", "POST", "/v1/clients").get("client_id", "")

    def execute_batch(self, message):
        with contextlib.closing(GrpcConnection(self.cluster.get_port("a-1", "grpc"))) as connection:
            connection.execute_call("Execute", message)

    def execute_writes(self, operation, fields, write_count):
        fields += encode_field(1, self.create_client_id())
        self.execute_batch(encode_batch(
            operation, (fields + encode_field(2, index + 1) for index in range(write_count))))

    def open_stalled_connection(self, listener):
        time.sleep(0.01)
        port = self.cluster.get_port("a-1", listener)
        connection = GrpcConnection(port) if listener == "grpc" else socket.create_connection(("127.0.0.1", port), 20)
        self.stalled_connections.append(connection)
        return connection

    def close_stalled_connections(self):
        while self.stalled_connections:
            self.stalled_connections.pop().close()

    def send_records(self):
        self.execute_writes(APPEND_RECORD, encode_field(4, bytes(65536)), 60)

    def send_extensions(self):
        fields = encode_field(4, "map") + encode_field(5, "b") + encode_field(6, self.hold_id)
        self.execute_writes(EXTEND_HOLD, fields + encode_field(7, 600), 40_000)

    def send_client_ids(self):
        self.execute_batch(encode_batch(CREATE_CLIENT, [b""]) * 300_000)

    def send_seat_reads(self):
        self.execute_batch(encode_batch(GET_SEAT, [EVENT_FIELD]) * 400_000)

    def send_events(self):
        self.cluster.send_request("a-1", "POST", "/v1/events", {
            "client_id": self.create_client_id(), "sequence": 1, "event_id": "map", "sections": SECTIONS})

    def send_map_reads(self):
        self.cluster.send_request("a-1", "GET", "/v1/events/map/map")

    def send_feed_reads(self):
        self.cluster.send_request("a-1", "GET", "/v1/log?from=1&limit=10000")

    def send_unread_http(self):
        request = b"GET /v1/events/gig/orders HTTP/1.1\r\nHost: localhost\r\n\r\n"
        self.open_stalled_connection("http").sendall(request * 200)

    def send_unread_calls(self):
        connection = self.open_stalled_connection("grpc")
        connection.send_call("StreamLog", encode_field(1, 1))
        connection.send_call("Execute", encode_batch(GET_SEAT_RANGE, [EVENT_FIELD]) * 100)
        for _ in range(100):
            connection.send_call("GetSeatRange", EVENT_FIELD)

    def send_partial_messages(self):
        connection = self.open_stalled_connection("grpc")
        for method in ("Execute", "CreateEvent"):
            connection.send_data(connection.start_call(method), (4_000_000).to_bytes(5, "big") + bytes(3_000_000))

    def send_idle_streams(self):
        self.open_stalled_connection("grpc").start_call("Execute")

    def run_loads(self, loads):
        """Returns how often each load completed or lost its connection."""
        deadline = time.monotonic() + LOAD_DURATION_S
        counts = collections.Counter()

        def repeat_load(load):
            while time.monotonic() < deadline:
                try:
                    load()
                    counts[load.__name__] += 1
                except OSError as error:
                    counts[type(error).__name__] += 1
                    time.sleep(0.05)

        threads = [load for load in loads for _ in range(self.thread_counts[load])]
        with concurrent.futures.ThreadPoolExecutor(len(threads)) as pool:
            list(pool.map(repeat_load, threads))
        return counts

    def is_serving(self):
        requests = [("GET", "/v1/events/map/map"), ("GET", "/v1/log?from=1"),
                    ("POST", "/v1/log", {"client_id": self.create_client_id(), "sequence": 1})]
        return all(self.cluster.send_request("a-1", *request)["outcome"] == "ok" for request in requests)


@mark_slow
class MemoryTest(SystemTest):

    def test_smallest_heap_serves_a_new_client_after_each_load(self):
        cluster = self.create_cluster()
        cluster.java_options = "-Xmx256m"
        cluster.start_replicas()
        cluster.wait_until_ready()
        session = Session(cluster)
        session.require_write("/v1/events", event_id="map", sections=SECTIONS)
        session.create_event("gig", 4_000_000)
        for _ in range(4000):
            session.require_write("/v1/events/gig/orders", buyer="b", count=1000)
        loads = Loads(cluster)
        self.addCleanup(loads.close_stalled_connections)
        for selection in [*([load] for load in loads.thread_counts), list(loads.thread_counts)]:
            counts = loads.run_loads(selection)
            print(dict(counts))
            # The stalled connections are still open.
            is_serving = poll_until(loads.is_serving, 20)
            self.assertEqual([item for item in cluster.ids if not cluster.is_running(item)
                              or cluster.find_log_lines(item, "OutOfMemoryError")], [], counts)
            self.assertTrue(is_serving, counts)
            loads.close_stalled_connections()
