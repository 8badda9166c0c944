#!/usr/bin/env python3
"""A10, R7: a replica that was cut off during a pin ignores it if its file differs from the settings that it started with.

Both edits precede the pin. --control: the file is not reverted.
"""
from fault_harness import *


def run_test():
    with Cluster(["leader=tokyo-1"], topology=THREE_REPLICAS) as cluster:
        cluster.move_leader("tokyo-1")
        wait_until(lambda: cluster.get_status("seoul-1").get("cluster_version", {}).get("protocol") == 3, 30, "protocol 3")
        Client(cluster, "tokyo-1").create_event()
        settings = json.loads(cluster.get_configuration_path("seoul-1").read_text())["settings"]
        cluster.inject_link_fault("isolate", "seoul-1")
        cluster.update_configuration("seoul-1", settings={**settings, "read_strategy": "leader"})
        cluster.kill_replicas("seoul-1")
        cluster.start_replicas("seoul-1")
        wait_until(lambda: "policy" in cluster.get_status("seoul-1"), 40, "the start of seoul-1")
        if not IS_CONTROL:
            cluster.update_configuration("seoul-1", settings=settings)
        time.sleep(2)
        response = cluster.read_with_retries("tokyo-1", "/v1/admin/policy", {"read_strategy": "quorum"})
        require_condition(response["outcome"] == "ok", str(response))
        cluster.inject_link_fault("heal")
        cluster.wait_until_ready()
        time.sleep(8)
        strategies = {replica: cluster.read_with_retries(replica, "/v1/events/gig/seats/0")["read_strategy"] for replica in cluster.ids}
        return set(strategies.values()) != {"quorum"} and f"read strategies after a pin of quorum: {strategies}"


run_scenario(run_test)
