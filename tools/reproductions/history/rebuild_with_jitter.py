#!/usr/bin/env python3
"""D2: on an uncongested link with jitter, a replica's snapshot transfer is slower than the log grows.

--control uses the same mean round trip with 2% jitter.
"""

import os
import time

from harness import IS_CONTROL, Cluster, OpenLoopWriter, run_script, send_pipelined

ROUND_TRIP_MS = int(os.environ.get("ROUND_TRIP_MS", 150))
JITTER_PERCENT = int(os.environ.get("JITTER_PERCENT", 50))
ORDER_COUNT = int(os.environ.get("ORDER_COUNT", 100_000))
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 90))


def create_orders(cluster, replica_id):
    cluster.create_event(replica_id, "gig", ORDER_COUNT)
    client_id = cluster.create_client(replica_id)
    send_pipelined(cluster.ports[replica_id], [
        ("/v1/events/gig/orders", {"client_id": client_id, "sequence": seat + 1, "seats": [seat],
                                   "buyer": f"{seat:0250}", "payment_reference": "p" * 250}) for seat in range(ORDER_COUNT)])
    client_id = cluster.create_client(replica_id)
    send_pipelined(cluster.ports[replica_id], [
        ("/v1/log", {"client_id": client_id, "sequence": sequence + 1, "data": "AAAA" * 20_000}) for sequence in range(1200)], depth=50)


def run_scenario():
    round_trip_ms, jitter_percent = (ROUND_TRIP_MS * (200 + JITTER_PERCENT) // 200, 2) if IS_CONTROL else (ROUND_TRIP_MS, JITTER_PERCENT)
    topology = f"regions: {{a: 2, b: 1}}\nrtt_ms:\n  a: {{b: {round_trip_ms}}}\njitter_percent: {jitter_percent}\n"
    with Cluster(["leader=a-1"], topology) as cluster:
        cluster.inject_fault("wipe", "b-1")
        create_orders(cluster, "a-1")
        OpenLoopWriter(cluster, "a-1", 100, 5000)
        cluster.inject_fault("restart", "b-1")
        start = time.monotonic()
        while not cluster.get_status("b-1").get("ready") and time.monotonic() - start < TIMEOUT_S:
            time.sleep(3)
            sizes = [entry.stat().st_size for entry in os.scandir(cluster.directory + "/data/b-1") if "incoming" in entry.name]
            cluster.log_message(f"incoming bytes {sizes}, commit_index {cluster.get_status('b-1').get('commit_index')}")
        for record in cluster.read_log("b-1") + cluster.read_log("a-2")[-3:]:
            if "SNAPSHOT" in str(record):
                print(record)
        duration_s = time.monotonic() - start
        return duration_s >= TIMEOUT_S, f"b-1 ready={cluster.get_status('b-1').get('ready')} after {duration_s:.0f} s"


run_script(run_scenario)
