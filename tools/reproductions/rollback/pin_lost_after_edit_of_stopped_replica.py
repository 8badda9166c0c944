#!/usr/bin/env python3
"""A pin is lost in a rollout that stops, edits and starts each replica, if it falls into the first replica's stop.

The edit of the stopped replica's file precedes the pin by 4 s. --control edits that file 4 s before the stop instead.
"""
from rollback import *


def run_test():
    with Cluster(["leader=tokyo-1"], topology=THREE_REPLICAS) as cluster:
        def edit_file(replica):
            settings = json.loads(cluster.get_configuration_path(replica).read_text())["settings"]
            cluster.update_configuration(replica, settings={**settings, "read_strategy": "leader"})

        def get_read_strategies():
            time.sleep(3)
            return {replica: cluster.read_with_retries(replica, "/v1/events/gig/seats/0").get("read_strategy")
                    for replica in cluster.ids if cluster.is_running(replica)}

        Client(cluster, "tokyo-1").create_event()
        if IS_CONTROL:
            edit_file("seoul-1")
            time.sleep(4)
        cluster.kill_replicas("seoul-1", signal_number=signal.SIGTERM)
        edit_file("seoul-1")
        time.sleep(4)
        response = cluster.send_request("tokyo-2", "/v1/admin/policy", {"read_strategy": "quorum"})
        require_condition(response["outcome"] == "ok", f"the pin: {response}")
        log_step("after the pin:", get_read_strategies())
        for replica in ["seoul-1", "tokyo-2", "tokyo-1"]:
            cluster.kill_replicas(replica, signal_number=signal.SIGTERM)
            if replica != "seoul-1":
                edit_file(replica)
            cluster.start_replicas(replica)
            cluster.wait_until_ready()
            log_step(replica, "restarted with", cluster.get_status(replica).get("policy"))
        strategies = get_read_strategies()
        log_step("after the rollout:", strategies)
        return f"the acknowledged pin of quorum is lost: {strategies}" if "leader" in strategies.values() else None


run_scenario(run_test)
