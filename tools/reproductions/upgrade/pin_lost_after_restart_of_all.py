#!/usr/bin/env python3
"""A10: a pin that held on a running replica's earlier edit is lost in a restart of all in which that replica starts last.

--control starts the edited replica first.
"""
from serve_cluster import *

def run_test():
    with ServeCluster() as cluster:
        wait_until(lambda: cluster.get_status("seoul-1").get("cluster_version", {}).get("protocol") == 3, 30, "protocol 3")
        Client(cluster, "tokyo-1").create_event()
        cluster.settings["read_strategy"] = "leader"
        cluster.write_configurations("seoul-1")
        time.sleep(3)
        response = cluster.read_with_retries("tokyo-1", "/v1/admin/policy", {"read_strategy": "quorum"})
        require_condition(response["outcome"] == "ok", str(response))
        time.sleep(1)
        cluster.kill_replicas(*cluster.ids)
        start_order = cluster.ids[::-1] if IS_CONTROL else cluster.ids
        cluster.start_replicas(*start_order[:2])
        cluster.wait_until_ready(start_order[:2])
        time.sleep(1)
        cluster.start_replicas(start_order[2])
        cluster.wait_until_ready()
        time.sleep(2)
        pins = {replica: cluster.get_status(replica)["policy"]["pinned_read_strategy"] for replica in cluster.ids}
        log_step(pins)
        return set(pins.values()) != {"quorum"} and f"the pins are {pins}, expected quorum"
run_scenario(run_test)
