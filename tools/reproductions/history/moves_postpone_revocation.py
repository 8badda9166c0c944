#!/usr/bin/env python3
"""B4, A1, A8: while an operator moves the leader about once a second, a dead holder's event takes no write.

--control makes no move.
"""

import signal
import time

from harness import IS_CONTROL, Cluster, ReadProbe, WriteProbe, run_script

OBSERVATION_S = 20


def run_scenario():
    with Cluster(["leader=tokyo"]) as cluster:
        cluster.create_event("tokyo-1", "gig")
        for name in ("virginia-1", "virginia-2") * 6:
            ReadProbe(cluster, name, "gig")
        event_probe, other_probe = WriteProbe(cluster, "seoul-1", "gig", 0.5), WriteProbe(cluster, "seoul-1")
        holder_id = cluster.wait_until(lambda: cluster.get_status("tokyo-1").get("lease_holders"), "a grant", 60)[0]["id"]
        time.sleep(2)
        cluster.send_signal(signal.SIGKILL, holder_id)
        start, move_count = time.monotonic(), 0
        while time.monotonic() - start < OBSERVATION_S:
            if not IS_CONTROL:
                target_id = "tokyo-2" if cluster.get_status("tokyo-1").get("role") == "leader" else "tokyo-1"
                move_count += cluster.send_request(target_id, "/v1/admin/leader", {"replica_id": target_id})["outcome"] == "ok"
            time.sleep(0.7)
        gap_s, other_gap_s = (probe.compute_longest_gap(start, time.monotonic()) for probe in (event_probe, other_probe))
        return gap_s > 10, f"{move_count} moves after the kill of {holder_id}; write gap {gap_s:.1f} s on its event, {other_gap_s:.1f} s elsewhere"


run_script(run_scenario)
