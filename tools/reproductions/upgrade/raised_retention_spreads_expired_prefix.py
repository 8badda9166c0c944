#!/usr/bin/env python3
"""OTHER-31 again: the peers restart with a larger log_retention while a replica is down for longer than the retention.

They fetch its expired prefix, so every replica starts reads before the gap, and every backup exits with 1.
--control: they restart with the same log_retention.
"""
from recovery_harness import *


def run_test():
    with MixedCluster(["controller=false", "log_retention=16MiB"], topology=THREE_REPLICAS, initial_build=BUILD) as cluster:
        cluster.move_leader("tokyo-1")
        Client(cluster, "seoul-1").create_event()
        time.sleep(2)
        cluster.kill_replicas("seoul-1")
        append_padding(cluster, "tokyo-1", 301)
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        for replica in [] if IS_CONTROL else cluster.ids:
            settings = json.loads(cluster.get_configuration_path(replica).read_text())["settings"]
            cluster.update_configuration(replica, settings={**settings, "log_retention": "32MiB"})
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        time.sleep(8)
        violations = []
        for replica in cluster.ids:
            page = cluster.read_with_retries(replica, "/v1/log?limit=50")
            result = write_backup(cluster, replica, f"{replica}.backup")
            if "truncated_before" not in page or result.returncode != 0:
                violations.append(f"{replica}: truncated_before {page.get('truncated_before')}, backup exit code {result.returncode}")
        return violations


run_scenario(run_test)
