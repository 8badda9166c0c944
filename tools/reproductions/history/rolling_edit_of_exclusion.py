#!/usr/bin/env python3
"""A15, B6: a file edit can exclude the replica of a logged leader pin. During its rollout the leadership alternates.

The operator has pinned a-1 with SetPolicy. a-1 restarts with `excluded_leaders: a-1`, as the first step of a rollout.
--control has no pin.
"""

import time

from harness import IS_CONTROL, Cluster, run_script

TOPOLOGY = "regions: {a: 3}\nrtt_ms: {}\n"


def count_handoffs(cluster):
    return sum(line.get("event") == "HANDOFF_STARTED" for name in cluster.ids for line in cluster.read_log(name))


def restart_with_edit(cluster, replica_id):
    configuration = cluster.read_configuration(replica_id)
    configuration.setdefault("settings", {})["excluded_leaders"] = "a-1"
    cluster.restart_with_configuration(replica_id, configuration)


def run_scenario():
    with Cluster([], TOPOLOGY) as cluster:
        cluster.create_event("a-1", "gig")
        if not IS_CONTROL:
            cluster.set_policy("a-1", leader="a-1")
        restart_with_edit(cluster, "a-1")
        earlier_count = count_handoffs(cluster)
        time.sleep(15)
        handoff_count = count_handoffs(cluster) - earlier_count
        return handoff_count > 5, f"{handoff_count} handoffs in 15 s; policy of a-1: {cluster.get_status('a-1').get('policy')}"


run_script(run_scenario)
