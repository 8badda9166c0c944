#!/usr/bin/env python3
"""Rolled-back replicas are not repaired if a plain restart since their snapshots ended in a rejoin.

Three volumes get a snapshot, and their replicas restart with SIGTERM on intact disks. A sale reaches all 9. All
stop, the 3 volumes are rolled back, and all start. The other 6 have every entry. --control rolls back only two volumes.
"""
from rollback import *

TARGETS = ["seoul-1", "london-2", "virginia-2"][:2 if IS_CONTROL else 3]


def run_test():
    with Cluster(["controller=false"]) as cluster:
        client = prepare_event(cluster)
        snapshots = [VolumeSnapshot(cluster, replica) for replica in TARGETS]
        # A restart ends in a rejoin if peers reply late. The cut makes that repeatable.
        cluster.inject_link_fault("cut", *TARGETS, "--peers", "frankfurt")
        for _ in range(4):
            pending = [replica for replica in TARGETS if len(cluster.find_log_lines(replica, '"REJOINED"')) < 2]
            if pending:
                log_step("restarting", pending)
                cluster.kill_replicas(*pending, signal_number=signal.SIGTERM)
                cluster.start_replicas(*pending)
                cluster.wait_until_ready(TARGETS)
        require_condition(not pending, f"the restarts of {pending} ended in no rejoin")
        cluster.inject_link_fault("heal")
        cluster.wait_until_ready()
        order = sell_seat(client)
        time.sleep(2)
        cluster.kill_replicas(*TARGETS, signal_number=signal.SIGTERM)
        cluster.kill_replicas(*cluster.ids, signal_number=signal.SIGTERM)
        for snapshot in snapshots:
            snapshot.restore_files()
        cluster.start_replicas(*cluster.ids)
        wait_until(lambda: all("role" in cluster.get_status(replica) for replica in cluster.ids), 60, "the start of all")
        leader = poll_until(cluster.find_leader, 30, 0.5)
        print_events(cluster, TARGETS[0], '"DISK_', '"REJOINED"')
        if not leader:
            return f"no leader for 30 s with 9 replicas running: {cluster.get_status(LEADER)['diagnosis']['state']}"
        return check_sale(cluster, order)


run_scenario(run_test)
