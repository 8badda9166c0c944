#!/usr/bin/env python3
"""B4, A1: two followers with slow uplinks stop all writes, although the leader and 6 others are healthy.

Clients write 0.5 MB/s each at tokyo-1 and virginia-1. seoul-1 has a constant uplink of 8 Mbit/s with fair
queueing, which suffices for a follower. virginia-1's uplink falls to 2 Mbit/s twice for 10 s. Its backlog deposes
tokyo-1 and tokyo-2, and seoul-1 then stays the leader.
--control leaves virginia-1's uplink unlimited, and moves the leader to seoul-1 by hand, which is then replaced in time.
"""

import os
import time

from harness import IS_CONTROL, Cluster, OpenLoopWriter, WriteProbe, run_script
from links import create_uplink_proxy, print_leader_events, record_leaders

UPLINK_MBIT_S = float(os.environ.get("UPLINK_MBIT_S", 2))
BUSY_ID, IDLE_ID = "virginia-1", "seoul-1"


def is_slow(cluster, replica_id):
    events = [record["event"] for record in cluster.read_log(replica_id) if "SLOWNESS" in record.get("event", "")]
    return events[-1:] == ["SLOWNESS_DETECTED"]


def run_scenario():
    with Cluster() as cluster:
        busy_proxy, idle_proxy = (create_uplink_proxy(cluster, [name]) for name in (BUSY_ID, IDLE_ID))
        probes = [WriteProbe(cluster, name, interval_s=0.3) for name in cluster.ids if name not in (BUSY_ID, IDLE_ID)]
        for _ in range(10):
            OpenLoopWriter(cluster, "tokyo-1", 29, 1650)
            OpenLoopWriter(cluster, BUSY_ID, 2, 24000)
        cluster.settle_leader("tokyo-1")
        cluster.wait_until(lambda: not any(is_slow(cluster, name) for name in cluster.ids[:3]), "no slow replica in Asia", 90)
        idle_proxy.set_rate(8)
        start, leaders = time.monotonic(), []
        for _ in range(2):
            busy_proxy.set_rate(1000 if IS_CONTROL else UPLINK_MBIT_S)
            record_leaders(cluster, "tokyo-1", 10, leaders)
            busy_proxy.set_rate(1000)
            cluster.log_message(f"{BUSY_ID} has its full uplink")
            record_leaders(cluster, "tokyo-1", 2, leaders)
        if IS_CONTROL:
            cluster.move_leader(IDLE_ID)
        record_leaders(cluster, "tokyo-1", 35, leaders)
        gaps = {probe.replica_id: round(probe.compute_longest_gap(start, time.monotonic()), 1) for probe in probes}
        print_leader_events(cluster, start)
        return max(gaps.values()) > 10, f"longest write gaps at the 7 healthy gateways: {gaps}"


run_script(run_scenario)
