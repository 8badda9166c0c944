#!/usr/bin/env python3
"""A10: a replica's file is edited EDIT_AGE_S before a pin. Over a round trip of ROUND_TRIP_S, the edit counts as later.

--running: the replica runs during the edit and the pin. --prepared: the pin uses a ticket that is 2 s old.
--gateway: the pin goes through that replica. --control: a round trip of 0.25 s. Run from a checkout, with BASE_PORT set.
"""
from serve_cluster import *
from link_proxy import LinkProxies

ROUND_TRIP_S = 0.25 if IS_CONTROL else float(os.environ.get("ROUND_TRIP_S", 1.8))
EDIT_AGE_S = float(os.environ.get("EDIT_AGE_S", 0.2))
IS_RUNNING = "--running" in sys.argv


class ProxiedCluster(ServeCluster):
    def write_configurations(self, *replicas):
        super().write_configurations(*replicas)
        self.links = LinkProxies(self)


def run_test():
    with ProxiedCluster(3, settings={"leader": "tokyo-1"}) as cluster:
        cluster.move_leader("tokyo-1")
        poll_until(lambda: cluster.get_status("seoul-1").get("cluster_version", {}).get("protocol") == 3, 10)
        Client(cluster, "tokyo-1").create_event()
        cluster.links.delays_s["seoul-1"] = ROUND_TRIP_S / 2
        if not IS_RUNNING:
            cluster.kill_replicas("seoul-1")
        time.sleep(12 if IS_RUNNING else 4)
        body = {"read_strategy": "quorum"}
        gateway = "seoul-1" if "--gateway" in sys.argv else "tokyo-1"
        if "--prepared" in sys.argv:
            body["ticket"] = cluster.send_post(gateway, "/v1/admin/policy", {**body, "prepare": True})["ticket"]
            time.sleep(2)
        cluster.update_configuration("seoul-1", settings={**cluster.settings, "read_strategy": "leader"})
        time.sleep(EDIT_AGE_S)
        log_step("sending the pin")
        response = cluster.send_post(gateway, "/v1/admin/policy", body)
        log_step(response)
        require_condition(response["outcome"] == "ok", str(response))
        if not IS_RUNNING:
            cluster.start_replicas("seoul-1")
        time.sleep(10 if IS_RUNNING else 22)
        log_step("feed:", cluster.send_get("tokyo-1", f"/v1/log?from={response['index']}").get("entries"))
        log_step("policy of seoul-1:", cluster.get_status("seoul-1").get("policy"))
        cluster.links.delays_s["seoul-1"] = 0
        if IS_RUNNING:
            cluster.restart_replica("seoul-1")
        cluster.wait_until_ready()
        time.sleep(6)
        strategies = {replica: cluster.read_with_retries(replica, "/v1/events/gig/seats/0")["read_strategy"] for replica in cluster.ids}
        return set(strategies.values()) != {"quorum"} and f"read strategies after a pin of quorum: {strategies}"


run_scenario(run_test)
