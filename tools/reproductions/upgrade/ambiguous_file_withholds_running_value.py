#!/usr/bin/env python3
"""A10, R7: a replica ignores a pin although its running value is from 10 s before it, because its file's date is ambiguous.

The replica starts with read_strategy leader while it is cut off, and its file gets the pinned value right after the pin.
It then returns over a round trip of ROUND_TRIP_S. --control: the file gets it 3 s after the pin.
Run from a checkout, with BASE_PORT set.
"""
import os, sys

from serve_cluster import *
from link_proxy import LinkProxies

ROUND_TRIP_S = float(os.environ.get("ROUND_TRIP_S", 1.2))


class ProxiedCluster(ServeCluster):
    def write_configurations(self, *replicas):
        super().write_configurations(*replicas)
        self.links = LinkProxies(self)


def run_test():
    with ProxiedCluster(3, settings={"leader": "tokyo-1"}) as cluster:
        cluster.move_leader("tokyo-1")
        poll_until(lambda: cluster.get_status("seoul-1").get("cluster_version", {}).get("protocol") == 3, 10)
        Client(cluster, "tokyo-1").create_event()
        cluster.kill_replicas("seoul-1")
        cluster.links.cut_links(["seoul-1"], ["tokyo-1", "tokyo-2"])
        cluster.update_configuration("seoul-1", settings={**cluster.settings, "read_strategy": "leader"})
        cluster.start_replicas("seoul-1")
        wait_until(lambda: "policy" in cluster.get_status("seoul-1"), 40, "the start of seoul-1")
        time.sleep(8)
        response = cluster.send_post("tokyo-1", "/v1/admin/policy", {"read_strategy": "quorum"})
        require_condition(response["outcome"] == "ok", str(response))
        time.sleep(3 if IS_CONTROL else 0)
        cluster.update_configuration("seoul-1", settings={**cluster.settings, "read_strategy": "quorum"})
        cluster.links.delays_s["seoul-1"] = ROUND_TRIP_S / 2
        cluster.links.discard_withheld_bytes()
        cluster.wait_until_ready()
        time.sleep(20)
        strategies = {replica: cluster.read_with_retries(replica, "/v1/events/gig/seats/0")["read_strategy"] for replica in cluster.ids}
        log_step(strategies)
        cluster.links.delays_s["seoul-1"] = 0
        time.sleep(4)
        log_step("after the delay:", cluster.get_status("seoul-1").get("policy"))
        return set(strategies.values()) != {"quorum"} and f"read strategies 20 s after the return, with a pin of quorum: {strategies}"


run_scenario(run_test)
