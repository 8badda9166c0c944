#!/usr/bin/env python3
"""Incomplete TLS input of connections without a token is outside the client memory budget (S2, L9).

The replica has the heap of a container of 1 GiB. Each connection, within the cap, sends an
incomplete ClientHello. --control opens the same connections and sends nothing.
LISTENER is http or grpc. The script needs a descriptor limit of about 10,500.
"""

import os
import re
import socket
import struct
import time

from harness import CONTROL, Cluster, log_line, run_script

HEAP_MIB = int(os.environ.get("HEAP_MIB", 720))
CONTAINER_MIB = HEAP_MIB + 304
HELLO_BYTES = int(os.environ.get("HELLO_BYTES", 16380))
PORT_OFFSET = {"grpc": 1, "http": 2}[os.environ.get("LISTENER", "http")]


def encode_record(payload):
    return struct.pack(">BHH", 22, 0x301, len(payload)) + payload


def measure_memory_mib(cluster):
    return sum(int(cluster.read_process_field(0, name) or 0) for name in ("RssAnon", "RssShmem")) // 1024


def check_partial_input():
    os.environ["SUNLOG_REPLICA_MEMORY_MIB"] = str(CONTAINER_MIB)
    with Cluster(secure=True, heap_option=f"-Xmx{HEAP_MIB}m") as cluster:
        # Ordinary use makes the heap resident.
        cluster.create_sold_event("e", 3000)
        for _ in range(15):
            cluster.send_request(0, "GET", "/v1/log?from=1")
        connection_cap = int(re.search(r"for at most (\d+) connections", cluster.read_log(0))[1])
        log_line(f"cap {connection_cap}, {measure_memory_mib(cluster)} MiB")
        hello = b"\x01" + HELLO_BYTES.to_bytes(3, "big") + bytes(HELLO_BYTES - 10)
        data = b"".join(encode_record(hello[offset:offset + 16384]) for offset in range(0, len(hello), 16384))
        data += encode_record(bytes(16384))[:-1]
        connections, peak_mib = [], 0
        for number in range(connection_cap - 20):
            try:
                connections.append(socket.create_connection(("127.0.0.1", cluster.base_port + PORT_OFFSET), 5))
                connections[-1].sendall(b"" if CONTROL else data)
            except OSError as failure:
                log_line(f"connection {number} failed: {failure!r}")
                break
            if number % 100 == 0:
                peak_mib = max(peak_mib, measure_memory_mib(cluster))
                time.sleep(0.03)
        for _ in range(10):
            time.sleep(0.3)
            peak_mib = max(peak_mib, measure_memory_mib(cluster))
        failures = cluster.find_log_lines(0, "OutOf")
        return (peak_mib > CONTAINER_MIB or bool(failures) or not cluster.is_running(0),
                f"{len(connections)} connections: {peak_mib} of {CONTAINER_MIB} MiB; running {cluster.is_running(0)}; {failures[:1]}")


run_script(check_partial_input)
