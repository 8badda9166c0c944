#!/usr/bin/env python3
"""B4, B6: without a fault, one burst of valid writes causes elections.

Every replica has an uplink of UPLINK_MBIT_S with fair queueing. RECORD_COUNT clients each append one record of 60 kB
at tokyo-1, and resend it 1 s after an unknown outcome. --control sends a quarter of the records.
"""

import os
import threading
import time

from harness import IS_CONTROL, Cluster, WriteProbe, run_script, send_pipelined
from links import create_uplink_proxy, print_leader_events, record_leaders

UPLINK_MBIT_S = float(os.environ.get("UPLINK_MBIT_S", 50))
RECORD_COUNT = int(os.environ.get("RECORD_COUNT", 200)) // (4 if IS_CONTROL else 1)
OBSERVATION_S = int(os.environ.get("OBSERVATION_S", 60))


def run_scenario():
    with Cluster() as cluster:
        proxies = [create_uplink_proxy(cluster, [name]) for name in cluster.ids]
        for proxy in proxies:
            proxy.set_rate(UPLINK_MBIT_S)
        probes = [WriteProbe(cluster, name) for name in cluster.ids]
        clients = send_pipelined(cluster.ports["tokyo-1"], [("/v1/clients", {})] * RECORD_COUNT)
        cluster.settle_leader("tokyo-1", 8)
        start, completion_times, leaders = time.monotonic(), [], []
        record_leaders(cluster, "tokyo-1", 0.1, leaders)

        def append_record(client_id):
            body = {"client_id": client_id, "sequence": 1, "data": "AAAA" * 20000}
            while cluster.send_request("tokyo-1", "/v1/log", body)["outcome"] != "ok":
                time.sleep(1)
            completion_times.append(time.monotonic() - start)

        cluster.log_message(f"burst of {RECORD_COUNT} records")
        for client in clients:
            threading.Thread(target=append_record, args=(client["client_id"],), daemon=True).start()
        record_leaders(cluster, "virginia-1", OBSERVATION_S, leaders)
        gaps = {probe.replica_id: round(probe.compute_longest_gap(start, time.monotonic()), 1) for probe in probes}
        print_leader_events(cluster, start)
        added_terms = leaders[-1][0] - leaders[0][0]
        return added_terms > 0, (f"the term rose by {added_terms}; {len(completion_times)} of {RECORD_COUNT} records were "
                                 f"acknowledged by {max(completion_times, default=0):.1f} s; longest write gaps: {gaps}")


run_script(run_scenario)
