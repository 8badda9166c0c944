#!/usr/bin/env python3
"""A10: a settings directory that is renamed into place after a pin counts as an earlier edit, on every replica.

One replica is stopped during the pin. --control: it runs during the pin, and the same rollout ends the pin.
"""
from serve_cluster import *


def run_test():
    with ServeCluster() as cluster:
        def get_pins(replicas):
            time.sleep(3)
            return {replica: cluster.get_status(replica)["policy"]["pinned_read_strategy"] for replica in replicas}

        wait_until(lambda: cluster.get_status("seoul-1").get("cluster_version", {}).get("protocol") == 3, 30, "protocol 3")
        Client(cluster, "tokyo-1").create_event()
        staged_directory = cluster.directory / "config.new"
        staged_directory.mkdir()
        for replica in cluster.ids:
            configuration = json.loads(cluster.get_configuration_path(replica).read_text())
            (staged_directory / f"{replica}.json").write_text(json.dumps({**configuration, "settings": {"read_strategy": "leader"}}))
        time.sleep(1)
        if not IS_CONTROL:
            cluster.kill_replicas("seoul-1", signal_number=signal.SIGTERM)
        response = cluster.read_with_retries("tokyo-1", "/v1/admin/policy", {"read_strategy": "quorum"})
        require_condition(response["outcome"] == "ok", str(response))
        time.sleep(3)
        (cluster.directory / "config").rename(cluster.directory / "config.old")
        staged_directory.rename(cluster.directory / "config")
        for replica in reversed(cluster.ids):
            cluster.restart_replica(replica)
            time.sleep(1)
        pins = get_pins(cluster.ids)
        log_step("after the rollout:", pins, cluster.send_get("tokyo-1", "/v1/events/gig/seats/0").get("read_strategy"))
        return set(pins.values()) != {"leader"} and f"the pins are {pins}; expected leader"


run_scenario(run_test)
