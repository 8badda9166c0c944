#!/usr/bin/env python3
"""One burst above a page's limit puts a live StreamLog behind the catching-up streams (L9, F7; HANG-45's remainder).

60 streams catch up, and a client writes about 4,000 orders a second. After 5 s it writes 3,000 at once, except in the control.
"""
import os, threading, time

from harness import CONTROL, Cluster, decode_fields, encode_field, log_line, run_script

READER_COUNT = int(os.environ.get("READER_COUNT", 60))
DURATION_S = 30


def check_live_stream():
    with Cluster(heap_option="-Xmx1024m") as cluster:
        cluster.execute_write("/v1/events", {"event_id": "e", "sections": [{"name": "s", "seats": 1_000_000}]})
        for number in range(40):
            sections = [{"name": f"s{section}", "rows": [{"name": f"r{row}", "seats": 20} for row in range(500)]} for section in range(48)]
            cluster.execute_write("/v1/events", {"event_id": f"map{number}", "sections": sections})
        writer = cluster.open_grpc(1)

        def write_orders(count):
            message = b""
            for _ in range((count + 999) // 1000):
                fields = encode_field(1, cluster.create_client_id()) + encode_field(4, "e") + encode_field(7, 2)
                message += b"".join(encode_field(1, encode_field(11, fields + encode_field(2, sequence) + encode_field(5, f"buyer{sequence}")))
                                    for sequence in range(1, min(count, 1000) + 1))
            writer.execute_call("Execute", message)
            return cluster.execute_write("/v1/log", {}, index=1)["index"]

        for _ in range(10):
            write_orders(1000)
        last_index = cluster.execute_write("/v1/events", {"event_id": "other", "sections": [{"name": "s", "seats": 10}]})["index"]
        start_time = time.monotonic()
        deadline = start_time + DURATION_S
        writes, pages = [], []

        def read_pages():
            while time.monotonic() < deadline:
                reader = cluster.open_grpc(0, timeout_s=60)
                reader_id = reader.send_call("StreamLog", encode_field(1, 1) + encode_field(3, "other"))
                has_entries = False
                while not has_entries and time.monotonic() < deadline and reader_id not in reader.ended_streams:
                    reader.read_frame()
                    while reader.messages[reader_id]:
                        has_entries |= any(number == 1 for field, page in decode_fields(reader.messages[reader_id].pop()) if field == 21 for number, _ in decode_fields(page))
                reader.close()
                time.sleep(1.5)

        def write_load():
            burst_pending = not CONTROL
            while time.monotonic() < deadline:
                is_burst = burst_pending and time.monotonic() - start_time > 5
                burst_pending &= not is_burst
                writes.append((write_orders(3000 if is_burst else 400), time.monotonic()))
                time.sleep(0.07)

        connection = cluster.open_grpc(0, timeout_s=60)
        stream_id = connection.send_call("StreamLog", encode_field(1, last_index))
        while not connection.messages[stream_id]:
            connection.read_frame()
        threads = [threading.Thread(target=target) for target in [write_load] + [read_pages] * READER_COUNT]
        for thread in threads:
            thread.start()
        while time.monotonic() < deadline and stream_id not in connection.ended_streams:
            connection.read_frame()
            while connection.messages[stream_id]:
                page = dict(decode_fields(connection.messages[stream_id].pop(0)))[21]
                pages.append((dict(decode_fields(page))[2], time.monotonic()))
        for thread in threads:
            thread.join()
        lags = [(write_time - start_time, next((page_time for next_index, page_time in pages if next_index > index), deadline) - write_time) for index, write_time in writes]
        log_line(f"{(writes[-1][0] - last_index) / DURATION_S:.0f} entries/s; lag by second: " + " ".join(f"{at:.0f}:{lag:.1f}" for at, lag in lags[::5]))
        max_lag_s = max(lag for _, lag in lags)
        return max_lag_s > 3, f"the live stream lagged by up to {max_lag_s:.1f} s"


run_script(check_live_stream)
