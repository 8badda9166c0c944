#!/usr/bin/env python3
"""A10: a directory that is moved away, edited, and renamed back after a pin loses to the pin, if its parent then gets an entry.

--control: the parent gets no entry. Run from a checkout, with BASE_PORT set.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(3, settings={"leader": "tokyo-1"}) as cluster:
        cluster.move_leader("tokyo-1")
        poll_until(lambda: cluster.get_status("seoul-1").get("cluster_version", {}).get("protocol") == 3, 10)
        Client(cluster, "tokyo-1").create_event()
        directory, staging = cluster.directory / "etc" / "sunlog", cluster.directory / "etc" / "sunlog.staging"
        directory.mkdir(parents=True)
        original = json.loads(cluster.get_configuration_path("seoul-1").read_text())
        (directory / "replica.json").write_text(json.dumps(original))
        cluster.get_configuration_path = lambda _: directory / "replica.json"
        cluster.restart_replica("seoul-1")
        time.sleep(2)
        cluster.kill_replicas("seoul-1", signal_number=signal.SIGTERM)
        directory.rename(staging)
        (staging / "replica.json").write_text(json.dumps({**original, "settings": {**cluster.settings, "read_strategy": "leader"}}))
        time.sleep(2)
        response = cluster.read_with_retries("tokyo-1", "/v1/admin/policy", {"read_strategy": "quorum"})
        require_condition(response["outcome"] == "ok", str(response))
        time.sleep(2)
        staging.rename(directory)
        time.sleep(0.5)
        if not IS_CONTROL:
            (directory.parent / "unrelated.conf").touch()
        cluster.start_replicas("seoul-1")
        cluster.wait_until_ready()
        time.sleep(6)
        strategy = cluster.read_with_retries("seoul-1", "/v1/events/gig/seats/0")["read_strategy"]
        return strategy != "leader" and f"seoul-1 reads with {strategy}, although its file with leader was installed after the pin"


run_scenario(run_test)
