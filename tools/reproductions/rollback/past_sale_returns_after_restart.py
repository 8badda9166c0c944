#!/usr/bin/env python3
"""A sale that has opened is announced again after a restart of all, if the wall clocks were set back while the cluster ran.

No clock is set during the outage. Only the replicas' view of the wall clock changes (LD_PRELOAD).
--control omits the step. --future checks a sale that has yet to open.
"""
from rollback import *


def run_test():
    with Cluster(topology=THREE_REPLICAS) as cluster:
        delay_ms = 600_000 if "--future" in sys.argv else 25_000
        Client(cluster, "tokyo-1").create_event()
        response = cluster.send_request("tokyo-1", "/v1/admin/announce", {"region": "seoul", "delay_ms": delay_ms})
        require_condition(response["outcome"] == "ok", f"the announcement: {response}")
        opening_time = time.monotonic() + delay_ms / 1000
        for replica in [] if IS_CONTROL else cluster.ids:
            cluster.set_wall_clock_offset(replica, -3600)
        time.sleep(28)
        cluster.kill_replicas(*cluster.ids, signal_number=signal.SIGTERM)
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        time.sleep(2)
        announcements = cluster.get_status(cluster.find_leader()).get("announcements") or []
        expected_ms = round((opening_time - time.monotonic()) * 1000)
        log_step(f"expected opens_in_ms {expected_ms}:", announcements)
        if any(abs(sale["opens_in_ms"] - expected_ms) > 3000 for sale in announcements):
            return f"expected opens_in_ms {expected_ms}, but the status has {announcements}"


run_scenario(run_test)
