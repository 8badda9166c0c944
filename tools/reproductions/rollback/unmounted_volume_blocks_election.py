#!/usr/bin/env python3
"""One start on an empty path makes an intact directory count as a copy, so 7 replicas with their data elect no leader.

The leader, tokyo-2 and seoul-1 are killed. seoul-1 starts before its volume is mounted, which a rename emulates, and
acknowledges nothing. It is then started on its unchanged directory. --control omits the start on the empty path.
"""
from rollback import *


def run_test():
    with Cluster(["controller=false"]) as cluster:
        client = prepare_event(cluster)
        cluster.kill_replicas(*HOLDERS)
        directory, unmounted = cluster.get_data_directory(REVERTED_HOLDER), cluster.root / "unmounted"
        directory.rename(unmounted)
        if not IS_CONTROL:
            cluster.start_replicas(REVERTED_HOLDER)
            wait_until(lambda: "role" in cluster.get_status(REVERTED_HOLDER), 60, "the start on the empty path")
            cluster.kill_replicas(REVERTED_HOLDER, signal_number=signal.SIGTERM)
            shutil.rmtree(directory)
        unmounted.rename(directory)
        cluster.start_replicas(REVERTED_HOLDER)
        wait_until(lambda: "role" in cluster.get_status(REVERTED_HOLDER), 60, "the start on the intact directory")
        log_step("7 replicas with their data run")
        order = {"client_id": client.client_id, "sequence": 10, "buyer": "ada", "seats": [SEAT]}
        resumed = poll_until(lambda: cluster.send_request("london-1", "/v1/events/gig/orders", order)["outcome"] == "ok", 30)
        log_step("writes resumed:", bool(resumed))
        print_events(cluster, REVERTED_HOLDER, 'DISK_')
        return None if resumed else "no write succeeded for 30 s"


run_scenario(run_test)
