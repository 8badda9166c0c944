#!/usr/bin/env python3
"""B4, A1, A7: a leader whose downlink is too slow for the proposals stays, and a busy gateway takes no write.

tokyo-1's incoming peer connections share DOWNLINK_MBIT_S with fair queueing. tokyo-2 writes 0.5 MB/s.
--control isolates tokyo-1 completely instead, which is the stronger fault.
"""

import os
import time

from fair_queue_proxy import FairQueueProxy
from harness import IS_CONTROL, Cluster, OpenLoopWriter, WriteProbe, run_script

DOWNLINK_MBIT_S = float(os.environ.get("DOWNLINK_MBIT_S", 2))
FAULT_DURATION_S = int(os.environ.get("FAULT_DURATION_S", 30))
FAULTY_ID = "tokyo-1"


def run_scenario():
    with Cluster() as cluster:
        configuration = cluster.read_configuration(FAULTY_ID)
        peer_port, hidden_port = int(configuration["listen"]["peer"].rsplit(":", 1)[1]), int(os.environ["BASE_PORT"]) + 180
        configuration["listen"]["peer"] = f"127.0.0.1:{hidden_port}"
        cluster.inject_fault("kill", FAULTY_ID)
        proxy = FairQueueProxy({peer_port: hidden_port}, DOWNLINK_MBIT_S)
        cluster.restart_with_configuration(FAULTY_ID, configuration)
        probes = [WriteProbe(cluster, name) for name in cluster.ids if name != FAULTY_ID]
        writers = [OpenLoopWriter(cluster, "tokyo-2", 5, 9600) for _ in range(10)]  # The log's byte rate at 8,000 writes a second of 62 bytes.
        time.sleep(5)
        cluster.settle_leader(FAULTY_ID)
        if IS_CONTROL:
            cluster.inject_fault("isolate", FAULTY_ID)
        else:
            proxy.is_limited = True
        start = time.monotonic()
        while time.monotonic() - start < FAULT_DURATION_S:
            earlier_count = sum(len(writer.acknowledgement_times) for writer in writers)
            time.sleep(3)
            status = cluster.get_status("tokyo-2")
            cluster.log_message(f"{(sum(len(writer.acknowledgement_times) for writer in writers) - earlier_count) // 3} ok/s; tokyo-2: "
                                + " ".join(f"{key}={status.get(key)}" for key in ("term", "leader", "commit_index", "ready", "proxy_target")))
        gaps = {probe.replica_id: round(probe.compute_longest_gap(start, time.monotonic()), 1) for probe in probes}
        gaps["tokyo-2"] = min(gaps["tokyo-2"], *(round(writer.compute_longest_gap(start, time.monotonic()), 1) for writer in writers))
        cluster.print_statuses()
        return max(gaps.values()) > 10, f"longest write gaps in {FAULT_DURATION_S} s at the 8 healthy gateways: {gaps}"


run_script(run_scenario)
