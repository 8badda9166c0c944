#!/usr/bin/env python3
"""U3, C6: after failed writes of retained-index, the retention still deletes segments, and the offline tools report damage.

FAULT is EIO or ENOSPC. --control: the writes succeed, and the replica is killed. Run from a checkout, with BASE_PORT set.
"""
import os, sys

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
            cluster.set_disk_fault("seoul-1", FAIL_ENOSPC if os.environ.get("FAULT") == "ENOSPC" else FAIL_EIO, SYNC, "retained-index")
        for _ in range(40):
            client.append_record(65536)
            time.sleep(0.02)
        poll_until(lambda: not cluster.is_running("seoul-1"), 3)
        log_step("running:", cluster.is_running("seoul-1"), cluster.read_process_log("seoul-1").splitlines()[-1][:250])
        cluster.kill_replicas("seoul-1")
        cluster.set_disk_fault("seoul-1", NONE)
        report = cluster.run_cli("log", "--data-directory", directory, "--limit", 1)
        result = cluster.run_cli("backup", cluster.root / "backup", "--config", cluster.get_configuration_path("seoul-1"))
        log_step(report.returncode, report.stdout[:600], result.returncode, result.stderr, sorted(os.listdir(directory)))
        return (report.returncode or result.returncode) and "a directory that lacks only expired records is reported as damaged"


run_scenario(run_test)
