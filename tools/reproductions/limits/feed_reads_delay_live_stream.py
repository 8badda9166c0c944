#!/usr/bin/env python3
"""Feed reads delay another client's caught-up StreamLog by seconds (L9, F7).

READER_COUNT clients, within the limit of 64, read one event's feed from index 1. --control has no readers.
"""

import collections
import os
import threading
import time

from harness import CONTROL, Cluster, decode_fields, describe_response, encode_field, log_line, run_script

HEAP_MIB = int(os.environ.get("HEAP_MIB", 1024))
READER_COUNT = 0 if CONTROL else int(os.environ.get("READER_COUNT", 60))
READ_PATH = os.environ.get("READ_PATH", "/v1/log?event=other&from=1")
DURATION_S = 25
MAX_MEAN_GAP_S = 0.6
CREATE_ORDER = 11


def fill_feed(cluster):
    cluster.execute_write("/v1/events", {"event_id": "e", "sections": [{"name": "s", "seats": 1_000_000}]})
    connection = cluster.open_grpc(0)
    for _ in range(120):
        fields = encode_field(1, cluster.create_client_id()) + encode_field(4, "e") + encode_field(7, 2)
        connection.execute_call("Execute", b"".join(
            encode_field(1, encode_field(CREATE_ORDER, fields + encode_field(2, sequence) + encode_field(5, f"buyer{sequence}")))
            for sequence in range(1, 1001)))
    connection.close()
    return cluster.execute_write("/v1/events", {"event_id": "other", "sections": [{"name": "s", "seats": 10}]})["index"]


def check_live_stream():
    with Cluster(heap_option=f"-Xmx{HEAP_MIB}m") as cluster:
        last_index = fill_feed(cluster)
        deadline = time.monotonic() + DURATION_S
        counts = collections.Counter()

        def read_pages():
            while time.monotonic() < deadline:
                with cluster.open_http_socket(0, timeout_s=60) as http_socket:
                    http_socket.sendall(f"GET {READ_PATH} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".encode())
                    status = http_socket.makefile("rb").read()[9:12].decode()
                counts["read " + status] += 1
                time.sleep(0 if status == "200" else 1)

        def append_records():
            while time.monotonic() < deadline:
                cluster.execute_write("/v1/log", {}, index=1)
                time.sleep(0.1)

        connection = cluster.open_grpc(0, timeout_s=60)
        stream_id = connection.send_call("StreamLog", encode_field(1, last_index))
        while not connection.messages[stream_id]:
            connection.read_frame()
        threads = [threading.Thread(target=target) for target in [append_records] + [read_pages] * READER_COUNT]
        for thread in threads:
            thread.start()
        page_times = [time.monotonic()]
        while time.monotonic() < deadline and stream_id not in connection.ended_streams:
            connection.read_frame()
            while connection.messages[stream_id]:
                message = connection.messages[stream_id].pop()
                has_entries = any(number == 1 for field, page in decode_fields(message) if field == 21 for number, _ in decode_fields(page))
                counts[f"page {describe_response(message)} {'with' if has_entries else 'without'} entries"] += 1
                if has_entries:
                    page_times.append(time.monotonic())
        page_times.append(time.monotonic())
        for thread in threads:
            thread.join()
        log_line(f"last index {last_index}: {dict(counts)}")
        max_gap_s = max(later - earlier for earlier, later in zip(page_times, page_times[1:]))
        mean_gap_s = (page_times[-1] - page_times[0]) / (len(page_times) - 1)
        return (mean_gap_s > MAX_MEAN_GAP_S,
                f"with a write every 0.1 s, the stream got entries every {mean_gap_s:.2f} s, and none for {max_gap_s:.1f} s")


run_script(check_live_stream)
