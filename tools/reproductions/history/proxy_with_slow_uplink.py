#!/usr/bin/env python3
"""B4, A1, A7: a gateway keeps a proxy through which every write times out, although 6 other peers could serve it.

The two faulty replicas are the leader tokyo-1, which is cut from virginia-2, and virginia-1, whose uplink is slower
than its own clients' writes. --control isolates virginia-1 completely instead, which is the stronger fault.
"""

import os
import time

from fair_queue_proxy import FairQueueProxy
from harness import IS_CONTROL, Cluster, OpenLoopWriter, WriteProbe, run_script

UPLINK_MBIT_S = float(os.environ.get("UPLINK_MBIT_S", 2))
FAULT_DURATION_S = int(os.environ.get("FAULT_DURATION_S", 30))
LEADER_ID, PROXY_ID, GATEWAY_ID = "tokyo-1", "virginia-1", "virginia-2"


def run_scenario():
    with Cluster([f"leader={LEADER_ID}"]) as cluster:
        configuration, target_ports = cluster.read_configuration(PROXY_ID), {}
        for index, replica in enumerate(configuration["replicas"]):
            if replica["id"] != PROXY_ID:
                listen_port = int(os.environ["BASE_PORT"]) + 180 + index
                target_ports[listen_port] = int(replica["peer"].rsplit(":", 1)[1])
                replica["peer"] = f"127.0.0.1:{listen_port}"
        proxy = FairQueueProxy(target_ports, UPLINK_MBIT_S)
        cluster.restart_with_configuration(PROXY_ID, configuration)
        probes = [WriteProbe(cluster, name) for name in cluster.ids if name not in (LEADER_ID, PROXY_ID)]
        for _ in range(10):
            OpenLoopWriter(cluster, PROXY_ID, 5, 9600)
        time.sleep(10)
        cluster.inject_fault("cut", LEADER_ID, "--peers", GATEWAY_ID)
        cluster.wait_until(lambda: cluster.get_status(GATEWAY_ID).get("proxy_target") == PROXY_ID, f"{PROXY_ID} is the proxy", 10)
        if IS_CONTROL:
            cluster.inject_fault("isolate", PROXY_ID)
        else:
            proxy.is_limited = True
        start = time.monotonic()
        time.sleep(FAULT_DURATION_S)
        gaps = {probe.replica_id: round(probe.compute_longest_gap(start, time.monotonic()), 1) for probe in probes}
        cluster.print_statuses()
        return max(gaps.values()) > 10, f"longest write gaps in {FAULT_DURATION_S} s at the 7 healthy gateways: {gaps}"


run_script(run_scenario)
