#!/usr/bin/env python3
"""B6, A1: one follower with a slow uplink makes healthy leaders count as slow and leave, one after another.

virginia-1's outgoing peer connections share UPLINK_MBIT_S with fair queueing, for 10 s in each FAULT_INTERVAL_S
(0: constantly). Its clients write 0.5 MB/s. --control leaves the uplink unlimited.
"""

import os
import threading
import time

from harness import IS_CONTROL, Cluster, OpenLoopWriter, WriteProbe, run_script
from links import create_uplink_proxy, print_leader_events, record_leaders

UPLINK_MBIT_S = float(os.environ.get("UPLINK_MBIT_S", 2))
FAULT_DURATION_S = int(os.environ.get("FAULT_DURATION_S", 60))
FAULT_INTERVAL_S = int(os.environ.get("FAULT_INTERVAL_S", 20))
FAULTY_ID = "virginia-1"


def run_scenario():
    with Cluster(["leader=tokyo-1"]) as cluster:
        proxy = create_uplink_proxy(cluster, [FAULTY_ID])
        probes = [WriteProbe(cluster, name) for name in cluster.ids if name != FAULTY_ID]
        for _ in range(10):
            OpenLoopWriter(cluster, FAULTY_ID, 5, 9600)
        cluster.settle_leader("tokyo-1")
        start, leaders = time.monotonic(), []
        while time.monotonic() - start < FAULT_DURATION_S:
            proxy.set_rate(1000 if IS_CONTROL else UPLINK_MBIT_S)
            record_leaders(cluster, "london-1", 10 if FAULT_INTERVAL_S else FAULT_DURATION_S, leaders)
            if FAULT_INTERVAL_S:
                proxy.set_rate(1000)
                record_leaders(cluster, "london-1", FAULT_INTERVAL_S - 10, leaders)
        gaps = {probe.replica_id: round(probe.compute_longest_gap(start, time.monotonic()), 1) for probe in probes}
        print_leader_events(cluster, start)
        return len(leaders) > 2, f"{len(leaders) - 1} leader changes in {FAULT_DURATION_S} s; longest write gaps: {gaps}"


run_script(run_scenario)
