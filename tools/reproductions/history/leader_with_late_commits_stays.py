#!/usr/bin/env python3
"""B4/A1/A6: a leader whose every commit outlasts the request timeout is never replaced.

The setting is min_replication_quorum=4, and only Tokyo's two replicas are faulty. The leader tokyo-1 reaches only tokyo-2
and Virginia, with 1,600 ms more. tokyo-2 reaches only the leader, and its fsyncs take 1 s. The other 7 are fully connected.
--control cuts tokyo-1 from Virginia too. Run it in a checkout.
"""

import collections
import time

from harness import IS_CONTROL, Cluster, OpenLoopWriter, WriteProbe, run_script

FAULT_DURATION_S = 40


def run_scenario():
    with Cluster(["min_replication_quorum=4"]) as cluster:
        probes = [WriteProbe(cluster, name) for name in cluster.ids if not name.startswith("tokyo")]
        OpenLoopWriter(cluster, "tokyo-1", 100, 30)
        cluster.settle_leader("tokyo-1")
        cluster.inject_fault("cut", "tokyo-2", "--peers", "seoul,frankfurt,london,virginia")
        cluster.inject_fault("cut", "tokyo-1", "--peers", "seoul,frankfurt,london" + ",virginia" * IS_CONTROL)
        for _ in range(4):
            cluster.inject_fault("delay", "tokyo-1", "--extra-ms", 400)
        cluster.inject_fault("slow_disk", "tokyo-2", "--extra-ms", 1000)
        start = time.monotonic()
        time.sleep(FAULT_DURATION_S)
        end = time.monotonic()
        cluster.print_statuses()
        print(collections.Counter(answer.get("reason", "ok") for probe in probes for _, _, answer in probe.list_attempts(start, end)))
        gaps = {probe.replica_id: round(probe.compute_longest_gap(start, end), 1) for probe in probes}
        return max(gaps.values()) > 10, f"longest write gaps in {FAULT_DURATION_S} s at the 7 connected gateways: {gaps}"


run_script(run_scenario)
