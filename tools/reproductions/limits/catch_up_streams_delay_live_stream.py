#!/usr/bin/env python3
"""Feed streams that catch up delay another client's caught-up StreamLog by seconds (L9, F7).

READER_COUNT clients, within the limit of 64, stream one event's feed from index 1. --control has no readers.
"""

import collections
import os
import threading
import time

from harness import CONTROL, Cluster, decode_fields, describe_response, encode_field, log_line, run_script

os.environ.setdefault("BASE_PORT", "12000")
HEAP_MIB = int(os.environ.get("HEAP_MIB", 1024))
READER_COUNT = 0 if CONTROL else int(os.environ.get("READER_COUNT", 60))
DURATION_S = 25
MAX_MEAN_GAP_S = 0.6
CREATE_ORDER = 11


def fill_feed(cluster):
    cluster.execute_write("/v1/events", {"event_id": "e", "sections": [{"name": "s", "seats": 1_000_000}]})
    for number in range(int(os.environ.get("MAP_COUNT", 40))):
        sections = [{"name": f"s{section}", "rows": [{"name": f"r{row}", "seats": 20} for row in range(500)]} for section in range(48)]
        cluster.execute_write("/v1/events", {"event_id": f"map{number}", "sections": sections})
    connection = cluster.open_grpc(0)
    for _ in range(int(os.environ.get("BATCH_COUNT", 10))):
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
                reader = cluster.open_grpc(0, timeout_s=60)
                reader_id = reader.send_call("StreamLog", encode_field(1, 1) + encode_field(3, "other"))
                has_entries = False
                while not has_entries and time.monotonic() < deadline and reader_id not in reader.ended_streams:
                    reader.read_frame()
                    while reader.messages[reader_id]:
                        message = reader.messages[reader_id].pop()
                        counts["catch-up " + describe_response(message)] += 1
                        has_entries |= any(number == 1 for field, page in decode_fields(message) if field == 21 for number, _ in decode_fields(page))
                reader.close()
                time.sleep(1.5)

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
