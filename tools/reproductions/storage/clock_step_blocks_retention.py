#!/usr/bin/env python3
"""After a wall clock was ahead for 2 s, the replica's age retention deletes nothing for the length of that error.

The clock offset applies to one process only. --control: no offset.
"""
from harness import *

TARGET, RETENTION_S = "seoul-1", 8


def append_records(client, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        index = client.append_record(100)["index"]
        time.sleep(0.1)
    return index


def run_test():
    with Cluster([f"log_retention={RETENTION_S}s", "leader=tokyo-1"], topology=THREE_REPLICAS) as cluster:
        client = Client(cluster, "tokyo-1")
        append_records(client, 3)
        cluster.set_wall_clock_offset(TARGET, 0 if IS_CONTROL else 365 * 86400)
        append_records(client, 2)
        cluster.set_wall_clock_offset(TARGET, 0)
        append_padding(cluster, "tokyo-1", 20)  # This fills the segment that has the wrong creation time.
        index = append_records(client, 3)
        append_records(client, 4 * RETENTION_S)
        feeds = {replica: cluster.read_with_retries(replica, "/v1/status")["feed"] for replica in cluster.ids}
        log_step(feeds)
        first_index = feeds[TARGET]["first_index"]
        return first_index <= index and f"{TARGET} keeps the feed from index {first_index}; index {index} has long expired"


run_scenario(run_test)
