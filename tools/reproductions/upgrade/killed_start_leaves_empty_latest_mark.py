#!/usr/bin/env python3
"""A1, A9: a SIGKILL while the first start after a reboot creates `latest-mark-*` turns an intact directory into a copy.

With the tolerated number of replicas absent, no leader is elected. --control: the kill follows the write of that file.
REPLICA_COUNT: 9 by default.
"""
from fault_cluster import *


def run_test():
    with FaultCluster(int(os.environ.get("REPLICA_COUNT", 9)), settings={"controller": False}, heap="256m") as cluster:
        victim, *others = cluster.ids[:-2] if len(cluster.ids) == 9 else cluster.ids[:-1]
        Client(cluster, victim).create_event()
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        # An empty runtime directory, as after a reboot, at a path that disk_faults.c matches.
        runtime_directory = Path(f"{cluster.get_data_directory(victim)}-runtime")
        runtime_directory.mkdir()
        cluster.environment["SUNLOG_RUNTIME_DIRECTORY"] = str(runtime_directory)
        cluster.set_disk_fault(victim, KILL, SYNC if IS_CONTROL else WRITE, "latest-mark-")
        cluster.start_replicas(victim, *others)
        wait_until(lambda: not cluster.is_running(victim), 60, "the kill")
        cluster.set_disk_fault(victim, NONE)
        cluster.start_replicas(victim)
        wait_until(lambda: all("term" in cluster.get_status(replica) for replica in (victim, *others)), 90, "the starts", 0.3)
        leader = poll_until(lambda: cluster.find_leader([victim, *others]), 40, 0.5)
        log_step(leader, cluster.find_log_lines(victim, "DISK_COPY_DETECTED"))
        return not leader and "no leader 40 s after the start of an election quorum with intact directories"


run_scenario(run_test)
