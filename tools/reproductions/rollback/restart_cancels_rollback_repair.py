#!/usr/bin/env python3
"""Three rolled-back replicas never vote if they restart once more before their peers run.

All 9 stop in order, and 3 volumes return to a snapshot. The other 6 have every entry. The 3 start, restart, and then the
6 start. --control rolls back only two volumes.
"""
from rollback import *

TARGETS = ["seoul-1", "london-2", "virginia-2"][:2 if IS_CONTROL else 3]


def run_test():
    with Cluster(["controller=false"]) as cluster:
        def start_targets():
            cluster.start_replicas(*TARGETS)
            wait_until(lambda: all("role" in cluster.get_status(replica) for replica in TARGETS), 60, "the start")
            time.sleep(2)

        client = prepare_event(cluster)
        snapshots = [VolumeSnapshot(cluster, replica) for replica in TARGETS]
        order = sell_seat(client)
        time.sleep(2)
        cluster.kill_replicas(*TARGETS, signal_number=signal.SIGTERM)
        cluster.kill_replicas(*cluster.ids, signal_number=signal.SIGTERM)
        for snapshot in snapshots:
            snapshot.restore_files()
        start_targets()
        cluster.kill_replicas(*TARGETS, signal_number=signal.SIGTERM)
        start_targets()
        cluster.start_replicas(*[replica for replica in cluster.ids if replica not in TARGETS])
        wait_until(lambda: all("role" in cluster.get_status(replica) for replica in cluster.ids), 60, "the start of all")
        start_time = time.monotonic()
        leader = poll_until(cluster.find_leader, 40, 0.5)
        log_step(f"leader {leader} after {time.monotonic() - start_time:.1f} s")
        print_events(cluster, TARGETS[0], '"DISK_')
        if not leader:
            return f"no leader for 40 s with 9 replicas running: {cluster.get_status(LEADER).get('diagnosis')}"
        return check_sale(cluster, order)


run_scenario(run_test)
