#!/usr/bin/env python3
"""F2, D2: a restarted replica keeps catching up from a neighbor whose uplink is slower than the log grows.

virginia-1 leads, and clients write 0.5 MB/s there. The follower tokyo-1 has an uplink of 2 Mbit/s with fair queueing.
tokyo-2, whose own links are unlimited, restarts. --control leaves tokyo-1's uplink unlimited.
A restart can select another source. --cut replaces it by a temporary cut from the leader. --released runs RELEASED_CHECKOUT.
"""
import sys

from slow_links import *

IS_CUT = "--cut" in sys.argv
OBSERVATION_S = int(os.environ.get("OBSERVATION_S", 50))


def run_scenario():
    if "--released" in sys.argv:
        os.chdir(os.environ["RELEASED_CHECKOUT"])
    with Cluster(["leader=virginia-1"]) as cluster:
        proxy = links.create_uplink_proxy(cluster, ["tokyo-1"])
        OpenLoopWriter(cluster, "virginia-1", 50, 10_000)
        cluster.settle_leader("virginia-1", 6)
        cluster.inject_fault(*(("cut", "tokyo-2", "--peers", "virginia-1") if IS_CUT else ("kill", "tokyo-2")))
        proxy.set_rate(1000 if IS_CONTROL else 2)
        time.sleep(float(os.environ.get("DOWNTIME_S", 20)))
        cluster.inject_fault(*(("heal",) if IS_CUT else ("restart", "tokyo-2")))
        deadline = time.monotonic() + OBSERVATION_S
        while time.monotonic() < deadline:
            commit_index = cluster.send_request("virginia-1", "/v1/status")["commit_index"]
            status = cluster.get_status("tokyo-2")
            lag = commit_index - status.get("commit_index", 0)
            page = cluster.send_request("tokyo-2", f"/v1/log?from={commit_index}&limit=1")
            cluster.log_message(f"lag {lag}, {status.get('not_ready_reason')}, feed: {page['outcome']} {page.get('message', '')}")
            if page["outcome"] == "ok" and status.get("ready"):
                return False, "tokyo-2 has caught up"
            time.sleep(1)
        cluster.print_statuses()
        return True, f"{OBSERVATION_S} s after its restart, tokyo-2 is {lag} entries behind"


run_script(run_scenario)
