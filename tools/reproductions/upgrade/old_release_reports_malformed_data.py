#!/usr/bin/env python3
"""U10: after an announcement, e15b2a44 reports an upgraded directory and a backup as malformed. --control announces nothing."""
from serve_cluster import *


def run_test():
    with ServeCluster(1, OLD) as cluster:
        replica, backup = cluster.ids[0], cluster.root / "new.backup"
        Client(cluster, replica).create_event()
        cluster.restart_replica(replica, NEW)
        wait_until(lambda: cluster.get_status(replica).get("cluster_version", {}).get("protocol") == 3, 30, "protocol 3")
        if not IS_CONTROL:
            response = cluster.read_with_retries(replica, "/v1/admin/announce", {"region": "tokyo", "delay_ms": 3600000})
            require_condition(response["outcome"] == "ok", str(response))
        require_condition(cluster.run_cli("backup", backup, "--endpoints", cluster.get_endpoints(), build=OLD).returncode == 0, "backup")
        cluster.kill_replicas(replica, signal_number=signal.SIGTERM)
        errors = [cluster.run_cli(*arguments, build=OLD).stderr.strip()
                  for arguments in (["serve", "--config", cluster.get_configuration_path(replica)], ["log", "--backup", backup])]
        log_step(errors)
        return "; ".join(error for error in errors if "malformed" in error)


run_scenario(run_test)
