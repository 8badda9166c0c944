#!/usr/bin/env python3
"""A10, R7: a stopped replica's edit precedes a pin, but wins if any ancestor directory gets a chmod or chown before its start.

The trigger is docs/deployment.md's `install -d -m 700` on the existing directory; the file is not touched.
--ancestor: the trigger is a chmod of the next higher directory, to its present mode. --control: no trigger.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(int(os.environ.get("REPLICA_COUNT", 3)), settings={"leader": "tokyo-1"}) as cluster:
        cluster.move_leader("tokyo-1")
        wait_until(lambda: cluster.get_status("seoul-1").get("cluster_version", {}).get("protocol") == 3, 30, "protocol 3")
        Client(cluster, "tokyo-1").create_event()
        cluster.kill_replicas("seoul-1", signal_number=signal.SIGTERM)
        cluster.update_configuration("seoul-1", settings={**cluster.settings, "read_strategy": "leader"})
        time.sleep(2)
        response = cluster.read_with_retries("tokyo-1", "/v1/admin/policy", {"read_strategy": "quorum"})
        require_condition(response["outcome"] == "ok", str(response))
        time.sleep(2)
        if IS_CONTROL:
            pass
        elif "--ancestor" in sys.argv:
            cluster.directory.chmod(cluster.directory.stat().st_mode)
        else:
            subprocess.run(["install", "-d", "-m", "700", cluster.get_configuration_path("seoul-1").parent], check=True)
        cluster.start_replicas("seoul-1")
        cluster.wait_until_ready()
        time.sleep(8)
        strategies = {replica: cluster.read_with_retries(replica, "/v1/events/gig/seats/0")["read_strategy"] for replica in cluster.ids}
        return set(strategies.values()) != {"quorum"} and f"read strategies after a pin of quorum: {strategies}"


run_scenario(run_test)
