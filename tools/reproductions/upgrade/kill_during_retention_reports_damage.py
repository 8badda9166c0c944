#!/usr/bin/env python3
"""U3, C6, A9: after a kill between the retention's unlink and its write of retained-index, the offline tools report damage.

The shim sends SIGKILL at the fsync of retained-index.tmp.
--control: SIGKILL while the retention is idle.
"""
from fault_cluster import *

def run_test():
    with FaultCluster(3, settings={"log_retention": "8MiB", "leader": "tokyo-1"}) as cluster:
        append_padding(cluster, "tokyo-1", 45, 4)
        client = Client(cluster, "tokyo-1")
        directory = cluster.get_data_directory("seoul-1")
        snapshots = set(directory.glob("snapshot-0*"))
        while set(directory.glob("snapshot-0*")) == snapshots:
            client.append_record(65536)
        time.sleep(1)
        if not IS_CONTROL:
            cluster.set_disk_fault("seoul-1", KILL, SYNC, "retained-index")
        for _ in range(40):
            client.append_record(65536)
            time.sleep(0.02)
        time.sleep(1)
        require_condition(cluster.is_running("seoul-1") == IS_CONTROL, "the kill did not happen")
        cluster.kill_replicas("seoul-1")
        cluster.set_disk_fault("seoul-1", NONE)
        report = cluster.run_cli("log", "--data-directory", directory, "--limit", 1)
        result = cluster.run_cli("backup", cluster.root / "backup", "--config", cluster.get_configuration_path("seoul-1"))
        log_step(report.returncode, report.stdout[:600], result.returncode, result.stderr)
        return (report.returncode or result.returncode) and "a healthy directory is reported as damaged"
run_scenario(run_test)
