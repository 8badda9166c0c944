#!/usr/bin/env python3
"""A10, R7: a pin that is acknowledged during the rollout of an earlier file edit is ignored, and then lost.

The files change from `read_strategy: auto` to `leader`. Before the last restart, the operator pins `quorum`.
--control sets the same pin after the last restart.
"""

import time

from harness import IS_CONTROL, Cluster, run_script

TOPOLOGY = "regions: {a: 3}\nrtt_ms: {}\n"


def restart_with_edit(cluster, replica_id):
    configuration = cluster.read_configuration(replica_id)
    configuration["settings"]["read_strategy"] = "leader"
    cluster.restart_with_configuration(replica_id, configuration)


def get_read_strategies(cluster):
    time.sleep(2)
    return {name: cluster.send_request(name, "/v1/events/gig/seats/0").get("read_strategy") for name in cluster.ids}


def run_scenario():
    with Cluster(["leader=a-1"], TOPOLOGY) as cluster:
        cluster.create_event("a-1", "gig")
        for replica_id in ("a-3", "a-2", "a-1") if IS_CONTROL else ("a-3", "a-2"):
            restart_with_edit(cluster, replica_id)
        cluster.move_leader("a-1")
        cluster.set_policy("a-2", read_strategy="quorum")
        after_pin = get_read_strategies(cluster)
        if not IS_CONTROL:
            restart_with_edit(cluster, "a-1")
        after_rollout = get_read_strategies(cluster)
        return "leader" in after_pin.values(), f"strategies after the acknowledged pin of quorum: {after_pin}; after the rollout: {after_rollout}"


run_script(run_scenario)
