#!/usr/bin/env python3
"""Saves data directories whose log exhausts a heap of 256 MiB at every start of release 1b393998.

Usage: write_heap_fixtures.py CHECKOUT OUTPUT_DIRECTORY
CHECKOUT is that release's. Each fixture also has an archive of the same writes, from a larger heap.
test_heap_fixtures.py reads them. Never regenerate a fixture.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
import zipfile
from pathlib import Path

from grpc_connection import GrpcConnection, encode_field
from harness import Cluster, Session, poll_until, require_condition, wait_until

# The field numbers of the operations in the message Request.
CREATE_ORDER, SET_CHANNEL = 11, 49
EVENT_IDS = [f"e{number}" for number in range(800)]


def encode_writes(cluster, operation, fields):
    """Returns one request for each event, under a new client id."""
    client_id = Session(cluster).client_id
    return [encode_field(1, encode_field(1, sequence) + encode_field(operation, b"".join(
        encode_field(*pair) for pair in [(1, client_id), (2, sequence), (4, event_id), *fields])))
        for sequence, event_id in enumerate(EVENT_IDS, 1)]


def send_requests(cluster, requests, batch_size):
    with contextlib.suppress(OSError):
        for start in range(0, len(requests), batch_size):
            with contextlib.closing(GrpcConnection(cluster.get_port("a-1", "grpc"))) as connection:
                connection.execute_call("Execute", b"".join(requests[start:start + batch_size]))


def create_events(cluster, seat_count):
    session = Session(cluster)
    for event_id in EVENT_IDS:
        session.create_event(event_id, seat_count)


def resend_orders(cluster):
    create_events(cluster, 60_000)
    seats = [(6, seat) for seat in range(0, 60_000, 1024)]
    orders = encode_writes(cluster, CREATE_ORDER, [(5, "ada"), *seats])
    send_requests(cluster, orders, 20)
    send_requests(cluster, orders, len(orders))


def set_channels(cluster):
    create_events(cluster, 1_000_000)
    writes = encode_writes(cluster, SET_CHANNEL, [(5, "presale"), (7, 0), (8, 100)])
    send_requests(cluster, writes, len(writes))


def start_cluster(directory, heap):
    cluster = Cluster(directory, 1)
    cluster.program = Path(sys.argv[1]) / "sunlog"
    cluster.java_options = cluster.java_options.replace("512m", heap)
    cluster.start_replicas()
    cluster.wait_until_ready()
    return cluster


def write_data_directory(directory, send_load):
    cluster = start_cluster(directory, "256m")
    send_load(cluster)
    for _ in range(4):
        require_condition(poll_until(lambda: not cluster.is_running("a-1"), 30), "a-1 still runs")
        cluster.start_replicas()
    wait_until(lambda: not cluster.is_running("a-1"), "the last exit")
    require_condition(len(cluster.find_log_lines("a-1", "OutOfMemoryError")) >= 5, "a-1 had another error")
    return cluster.get_data_directory("a-1")


def write_archive(directory, send_load):
    cluster = start_cluster(directory, "3g")
    archive = directory / "archive"
    command = [cluster.program, "backup", archive, "--follow", *cluster.get_client_options()]
    with subprocess.Popen(command) as writer:
        wait_until(lambda: list(archive.glob("bases/*")), "the first base")
        send_load(cluster)
        time.sleep(10)
        writer.terminate()
    cluster.kill_replicas()
    return archive


def write_fixture(name, send_load):
    with tempfile.TemporaryDirectory() as directory:
        trees = {"data": write_data_directory(Path(directory) / "small", send_load),
                 "archive": write_archive(Path(directory) / "large", send_load)}
        path = os.path.join(sys.argv[2], f"released-1b393998-{name}.zip")
        with zipfile.ZipFile(path, "x", zipfile.ZIP_DEFLATED, compresslevel=9) as fixture:
            for prefix, tree in trees.items():
                for file in sorted(filter(Path.is_file, tree.rglob("*"))):
                    fixture.write(file, prefix / file.relative_to(tree))


if __name__ == "__main__":
    write_fixture("resent-orders", resend_orders)
    write_fixture("channels", set_channels)
