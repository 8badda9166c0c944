#!/usr/bin/env python3
"""A10: a replica loses a pin to an edit of its file that preceded the pin by a few milliseconds.

The pin goes to another replica. --control waits 3 s after the edit.
"""
import json
import os
import time

from cluster_harness import IS_CONTROL, Cluster, run_script
from pin_before_first_restart_is_lost import TOPOLOGY, start_replica


def run_scenario():
    with Cluster(["leader=a-1"], TOPOLOGY) as cluster:
        cluster.set_policy("a-2", paused=True)
        configuration = cluster.read_configuration("a-3")
        configuration["settings"]["read_strategy"] = "leader"
        with open(os.path.join(cluster.directory, "config", "a-3.json"), "w") as output:
            json.dump(configuration, output)
        time.sleep(3 if IS_CONTROL else 0)
        cluster.set_policy("a-2", read_strategy="quorum")
        cluster.inject_fault("stop", "a-3")
        start_replica(cluster, "a-3")
        time.sleep(1)
        pin = cluster.get_status("a-3")["policy"]["pinned_read_strategy"]
        return pin != "quorum", f"after its restart, a-3 has the pin {pin}, expected quorum"


run_script(run_scenario)
