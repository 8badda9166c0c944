#!/usr/bin/env python3
"""Valid requests and stalled clients of each kind must not stop a replica with the smallest documented heap.

The inventory has most of its memory budget. Each load runs alone, and then all run together; LOADS selects some.
After each, with its stalled connections still open, a new client must get a seat map, a feed page and a write.
--control runs no load.
"""

import collections
import os
import threading
import time

from harness import CONTROL, Cluster, decode_fields, describe_response, encode_field, log_line, run_script, wait_until

HEAP_MIB = int(os.environ.get("HEAP_MIB", 256))
DURATION_S = int(os.environ.get("DURATION_S", 5))
SECTIONS = [{"name": f"s{section}", "rows": [{"name": f"r{row}", "seats": 4} for row in range(50)]} for section in range(500)]
CREATE_CLIENT, EXTEND_HOLD, APPEND_RECORD, GET_SEAT, GET_SEAT_RANGE = 2, 10, 13, 14, 15


def encode_batch(operation, requests):
    return b"".join(encode_field(1, encode_field(operation, request)) for request in requests)


class Loads:
    """Each send_ method is one client's work, which its threads repeat."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.stalled_connections = []
        self.counts = collections.Counter()
        self.hold_id = cluster.execute_write("/v1/events/map/holds", {"buyer": "b", "seats": list(range(90_000, 91_000))})["hold_id"]

    def encode_writes(self, operation, fields, count):
        client_id = encode_field(1, self.cluster.create_client_id(1))
        return encode_batch(operation, (client_id + encode_field(2, sequence) + fields for sequence in range(1, count + 1)))

    def execute_batch(self, message):
        connection = self.cluster.open_grpc(0)
        try:
            for batch in connection.execute_call("Execute", message):
                self.counts[describe_response(decode_fields(batch)[0][1])] += 1
        finally:
            connection.close()

    def execute_http(self, method, path, body=None):
        response = self.cluster.send_request(0, method, path, body)
        self.counts[response.get("reason", response["outcome"])] += 1

    def open_stalled(self, opener):
        time.sleep(0.01)
        connection = opener(0)
        self.stalled_connections.append(connection)
        return connection

    def send_records(self):
        self.execute_batch(self.encode_writes(APPEND_RECORD, encode_field(4, bytes(65536)), 60))

    def send_extensions(self):
        fields = encode_field(4, "map") + encode_field(5, "b") + encode_field(6, self.hold_id) + encode_field(7, 600)
        self.execute_batch(self.encode_writes(EXTEND_HOLD, fields, 40_000))

    def send_client_ids(self):
        self.execute_batch(encode_batch(CREATE_CLIENT, [b""]) * 300_000)

    def send_seat_reads(self):
        self.execute_batch(encode_batch(GET_SEAT, [encode_field(1, "e")]) * 500_000)

    def send_events(self):
        self.execute_http("POST", "/v1/events", {"client_id": self.cluster.create_client_id(1), "sequence": 1, "event_id": "map", "sections": SECTIONS})

    def send_map_reads(self):
        self.execute_http("GET", "/v1/events/map/map")

    def send_feed_reads(self):
        self.execute_http("GET", "/v1/log?from=1&limit=10000")

    def send_unread_http(self):
        self.open_stalled(self.cluster.open_http_socket).sendall(b"GET /v1/events/e/orders HTTP/1.1\r\nHost: localhost\r\n\r\n" * 200)

    def send_unread_calls(self):
        connection = self.open_stalled(self.cluster.open_grpc)
        connection.send_call("StreamLog", encode_field(1, 1))
        connection.send_call("Execute", encode_batch(GET_SEAT_RANGE, [encode_field(1, "e")]) * 100)
        for _ in range(100):
            connection.send_call("GetSeatRange", encode_field(1, "e"))

    def send_partial_messages(self):
        connection = self.open_stalled(self.cluster.open_grpc)
        for method in ("Execute", "CreateEvent"):
            connection.send_data(connection.start_call(method), (4_000_000).to_bytes(5, "big") + bytes(3_000_000))

    def send_idle_streams(self):
        self.open_stalled(self.cluster.open_grpc).start_call("Execute")

    def run_loads(self, thread_counts):
        deadline = time.monotonic() + DURATION_S

        def repeat_load(name):
            while time.monotonic() < deadline:
                try:
                    getattr(self, "send_" + name)()
                except Exception as failure:
                    self.counts[type(failure).__name__] += 1
                    time.sleep(0.05)

        threads = [threading.Thread(target=repeat_load, args=(name,)) for name, count in thread_counts.items() for _ in range(count)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()


THREAD_COUNTS = {"records": 16, "extensions": 4, "client_ids": 3, "seat_reads": 4, "events": 16, "map_reads": 32, "feed_reads": 64,
                 "unread_http": 2, "unread_calls": 2, "partial_messages": 2, "idle_streams": 12}


def measure_memory_mib(cluster):
    return sum(int(cluster.read_process_field(0, name) or 0) for name in ("RssAnon", "RssShmem")) // 1024


def is_serving(cluster):
    write = {"client_id": cluster.send_request(0, "POST", "/v1/clients").get("client_id"), "sequence": 1}
    requests = [("GET", "/v1/events/map/map"), ("GET", "/v1/log?from=1"), ("POST", "/v1/log", write)]
    return all(cluster.send_request(0, *request)["outcome"] == "ok" for request in requests)


def check_loads():
    os.environ["SUNLOG_REPLICA_MEMORY_MIB"] = str(HEAP_MIB + 304)
    names = os.environ["LOADS"].split(",") if "LOADS" in os.environ else [*THREAD_COUNTS, "all"]
    with Cluster(heap_option=f"-Xmx{HEAP_MIB}m", java_options=os.environ.get("JAVA_OPTIONS", "")) as cluster:
        cluster.execute_write("/v1/events", {"event_id": "map", "sections": SECTIONS})
        cluster.create_sold_event("e", 4000)
        loads = Loads(cluster)
        for name in names:
            loads.run_loads({} if CONTROL else THREAD_COUNTS if name == "all" else {name: THREAD_COUNTS[name]})
            log_line(f"{name}: {dict(loads.counts)}; {len(loads.stalled_connections)} stalled; {measure_memory_mib(cluster)} MiB")
            serving = wait_until(lambda: not cluster.is_running(0) or is_serving(cluster), 20)
            for index in range(len(cluster.ids)):
                if not cluster.is_running(index) or cluster.find_log_lines(index, "OutOfMemoryError"):
                    return True, f"{name}: replica {index} failed: {cluster.read_log(index).splitlines()[-1][:200]}"
            if not serving:
                return True, f"{name}: a new client is not served within 20 s"
            while loads.stalled_connections:
                loads.stalled_connections.pop().close()
            loads.counts.clear()
        return False, "all replicas run, and a new client was served after each load"


run_script(check_loads)
