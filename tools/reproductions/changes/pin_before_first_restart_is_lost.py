#!/usr/bin/env python3
"""A10, R7: a pin that is acknowledged during the first restart of a rollout is lost to the earlier file edit.

All files change from `read_strategy: auto` to `leader`, and a-3 is stopped for its restart. The operator then pins `quorum`.
--control sets the same pin after a-3 has restarted.
"""
import json
import os
import subprocess
import time

from cluster_harness import IS_CONTROL, Cluster, run_script

TOPOLOGY = "regions: {a: 3}\nrtt_ms: {}\n"


def start_replica(cluster, replica_id):
    path = os.path.join(cluster.directory, "config", replica_id + ".json")
    cluster.processes[replica_id] = subprocess.Popen(
        ["./sunlog", "serve", "--config", path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
        env={**os.environ, "SUNLOG_JAVA_OPTIONS": "-Xmx1g -XX:TieredStopAtLevel=1"})
    cluster.wait_until(lambda: cluster.get_status(replica_id).get("ready"), f"{replica_id} is ready", 90)


def get_read_strategies(cluster):
    time.sleep(2)
    return {name: cluster.send_request(name, "/v1/events/gig/seats/0").get("read_strategy") for name in cluster.ids}


def run_scenario():
    with Cluster(["leader=a-1"], TOPOLOGY) as cluster:
        cluster.create_event("a-1", "gig")
        for replica_id in cluster.ids:
            configuration = cluster.read_configuration(replica_id)
            configuration["settings"]["read_strategy"] = "leader"
            with open(os.path.join(cluster.directory, "config", replica_id + ".json"), "w") as output:
                json.dump(configuration, output)
        time.sleep(3)
        cluster.inject_fault("stop", "a-3")
        if IS_CONTROL:
            start_replica(cluster, "a-3")
        cluster.set_policy("a-2", read_strategy="quorum")
        after_pin = get_read_strategies(cluster)
        if not IS_CONTROL:
            start_replica(cluster, "a-3")
        for replica_id in ("a-2", "a-1"):
            cluster.inject_fault("stop", replica_id)
            start_replica(cluster, replica_id)
        after_rollout = get_read_strategies(cluster)
        return "leader" in after_rollout.values(), f"strategies after the acknowledged pin of quorum: {after_pin}; after the rollout: {after_rollout}"


if __name__ == "__main__":
    run_script(run_scenario)
