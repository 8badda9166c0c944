#!/usr/bin/env python3
"""U6, U7, U10: the new build's recovery term overflows the index that the old build's recovery computes.

The leader of a recovery in a mixed cluster loses its disk after its election, and the operator repeats `recover`.
--control runs the old build on all replicas. REPLICA_COUNT is 3 or 9.
"""
from mixed_cluster import *

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", "9"))


def run_test():
    with MixedCluster(topology=None if REPLICA_COUNT == 9 else THREE_REPLICAS) as cluster:
        winner, lost = "tokyo-1", cluster.ids[-(3 if REPLICA_COUNT == 9 else 1):]
        cluster.replace_build(OLD if IS_CONTROL else NEW, winner)
        cluster.move_leader(winner)
        client = Client(cluster, winner)
        client.create_event()
        order = client.order_seat(1, "ada")
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        cluster.wipe_replicas(*lost)
        cluster.start_replicas(*cluster.ids)
        wait_until(lambda: f"on {winner}," in cluster.send_post(winner, "/v1/admin/recover").get("text", ""),
                   60, f"the offer of a recovery by {winner}", 0.5)
        # The process is killed before it writes the recovery's snapshot.
        cluster.set_disk_fault(winner, KILL, MODIFY, "snapshot")
        wait_until(lambda: cluster.send_post(winner, "/v1/admin/recover", {"confirm": True})
                   and not cluster.is_running(winner), 40, f"the kill of {winner}")
        cluster.set_disk_fault(winner, NONE)
        if not os.environ.get("KEEP_DISK"):
            cluster.wipe_replicas(winner)
        cluster.start_replicas(winner)
        log_step("terms", [cluster.get_status(replica).get("term") for replica in cluster.ids])
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline and not all(cluster.get_status(item).get("ready") for item in cluster.ids):
            result = cluster.run_cli("recover", "--confirm", "--endpoints", cluster.get_endpoint(winner), build=NEW)
            log_step("recover:", result.returncode, (result.stdout + result.stderr).strip()[-300:])
            for replica in cluster.ids:
                if not cluster.is_running(replica):
                    log_step(replica, "exited:", cluster.read_process_log(replica).splitlines()[-1][:400])
                    cluster.start_replicas(replica)
            time.sleep(2)
        for replica in cluster.ids:
            for line in cluster.find_log_lines(replica, "INDEX_RANGE_STARTED"):
                log_step(line)
        if not all(cluster.get_status(item).get("ready") for item in cluster.ids):
            return "the cluster has not recovered after 40 s"
        later_order = Client(cluster, winner).order_seat(2, "bob")
        log_step(order, later_order)
        if later_order["outcome"] != "ok" or not order["index"] < later_order["index"] < 2**53:
            return f"the first order after the recovery is {later_order}"


run_scenario(run_test)
