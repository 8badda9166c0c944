#!/usr/bin/env python3
"""B4, A1 (f27f2b8c): after one failed write of the mark, every start without a runtime directory counts as a copy.

The runtime directory's disk fails under a running replica, and is absent afterwards. The replica restarts and catches up with a leader.
Later two replicas are down, and it restarts again. --control: the disk disappears while the replica is stopped.
"""
from fault_cluster import *


def run_test():
    with FaultCluster(9, settings={"controller": False}, heap="256m") as cluster:
        running = cluster.ids[:7]
        victim = running[0]
        runtime_directory = Path(f"{cluster.get_data_directory(victim)}-runtime")  # disk_faults.c matches this path.
        runtime_directory.mkdir()
        cluster.environment["SUNLOG_RUNTIME_DIRECTORY"] = str(runtime_directory)
        cluster.restart_replica(victim)
        if not IS_CONTROL:
            cluster.set_disk_fault(victim, FAIL_EIO, MODIFY, "mark-")
        client = Client(cluster, victim)
        client.create_event()
        time.sleep(1)
        cluster.kill_replicas(victim, signal_number=signal.SIGTERM)
        cluster.set_disk_fault(victim, NONE)
        shutil.rmtree(runtime_directory)
        cluster.restart_replica(victim)
        cluster.move_leader(victim)
        require_condition(client.order_seat(1, "ada")["outcome"] == "ok", "the order failed")
        time.sleep(2)
        cluster.move_leader(victim)
        cluster.kill_replicas(victim, *cluster.ids[7:])
        require_condition(not cluster.find_leader(running), "a handoff preceded the kill, so no election is needed")
        cluster.start_replicas(victim)
        wait_until(lambda: "term" in cluster.get_status(victim), 90, "the start", 0.3)
        leader = poll_until(lambda: cluster.find_leader(running), 30, 0.5)
        log_step(leader, cluster.get_status(victim).get("diagnosis"), *cluster.find_log_lines(victim, "DISK_COPY_DETECTED"))
        return not leader and "7 connected replicas with intact data elect no leader for 30 s"


run_scenario(run_test)
