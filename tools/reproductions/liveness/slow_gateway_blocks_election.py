#!/usr/bin/env python3
"""A1: two restarted replicas do not vote while a slow gateway's writes still reach its proxy.

virginia-2 is down. virginia-1 is cut from Tokyo, its links are 500 ms late, and it has queued writes behind an
uplink of 1 Mbit/s. Both replicas of Tokyo then restart. --control sends no writes through virginia-1.
"""

import time

from harness import IS_CONTROL, Cluster, OpenLoopWriter, WriteProbe, run_script
from links import create_uplink_proxy, print_leader_events

SLOW_ID, DEAD_ID, RESTARTED_IDS = "virginia-1", "virginia-2", ["tokyo-1", "tokyo-2"]


def run_scenario():
    with Cluster(["leader=tokyo-1"]) as cluster:
        proxy = create_uplink_proxy(cluster, [SLOW_ID])
        probe = WriteProbe(cluster, "london-1")
        cluster.settle_leader("tokyo-1")
        cluster.inject_fault("kill", DEAD_ID)
        cluster.inject_fault("cut", SLOW_ID, "--peers", ",".join(RESTARTED_IDS))
        cluster.inject_fault("delay", SLOW_ID, "--extra-ms", 500, "--one-way")
        time.sleep(3)
        if not IS_CONTROL:
            OpenLoopWriter(cluster, SLOW_ID, 100, 60_000)
        proxy.set_rate(1)
        time.sleep(3)
        cluster.inject_fault("kill", *RESTARTED_IDS)
        cluster.inject_fault("restart", *RESTARTED_IDS)
        cluster.wait_until(lambda: all(sum(peer["connected"] for peer in cluster.get_status(name).get("peers", [])) >= 6
                                       for name in RESTARTED_IDS), "7 connected replicas", 90)
        start = time.monotonic()
        time.sleep(25)
        gap_s = probe.compute_longest_gap(start, time.monotonic())
        print_leader_events(cluster, start)
        return gap_s > 10, f"7 connected replicas took no write for {gap_s:.1f} s"


run_script(run_scenario)
