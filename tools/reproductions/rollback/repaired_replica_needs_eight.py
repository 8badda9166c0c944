#!/usr/bin/env python3
"""A rolled-back replica has fetched all that it lost, but does not vote as one of 7 connected replicas.

The sale is on all 9. seoul-1 is killed and rolled back, and both Tokyo replicas die. --control omits the rollback.
--idle takes the snapshot after the sale and then stops seoul-1 with SIGTERM, so the rollback loses metadata but no entry.
"""
from rollback import *


def run_test():
    with Cluster(["controller=false"]) as cluster:
        client = prepare_event(cluster)
        if "--idle" in sys.argv:
            order = sell_seat(client)
            time.sleep(3)
            snapshot = VolumeSnapshot(cluster, REVERTED_HOLDER)
            cluster.kill_replicas(REVERTED_HOLDER, signal_number=signal.SIGTERM)
        else:
            snapshot = VolumeSnapshot(cluster, REVERTED_HOLDER)
            order = sell_seat(client)
            time.sleep(2)
        cluster.kill_replicas(*HOLDERS)
        if not IS_CONTROL:
            snapshot.restore_files()
        cluster.start_replicas(REVERTED_HOLDER)
        wait_until(lambda: "role" in cluster.get_status(REVERTED_HOLDER), 60, "the start")
        start_time = time.monotonic()
        leader = poll_until(cluster.find_leader, 30, 0.5)
        log_step(f"leader {leader} after {time.monotonic() - start_time:.1f} s")
        print_events(cluster, REVERTED_HOLDER, '"DISK_')
        if not leader:
            indexes = {replica: cluster.get_status(replica).get("last_index") for replica in [REVERTED_HOLDER, *OTHERS]}
            return f"no leader for 30 s; last_index of the 7 connected replicas: {indexes}"
        return check_sale(cluster, order)


run_scenario(run_test)
