#!/usr/bin/env python3
"""A1, D2: one directory with UNKNOWN_FORMATION_ID fences every replica of a serving cluster of another formation.

A first cluster is recovered from a survivor without log segments. All disks but one are then wiped, and a second cluster sells.
One replica restarts on its directory of the first cluster. --control: the survivor of the recovery keeps its log segments.
--without-id: the survivor also loses its file formation-id. REPLICA_COUNT: 9 by default.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(int(os.environ.get("REPLICA_COUNT", 9)), settings={"controller": False}, heap="384m") as cluster:
        stale, *others = cluster.ids
        cluster.move_leader(stale)
        Client(cluster, stale).create_event()
        while not cluster.find_log_lines(stale, "SNAPSHOT_SAVED"):
            append_padding(cluster, stale, 4, 4)
        cluster.kill_replicas(*cluster.ids)
        cluster.wipe_replicas(*others)
        for path in [] if IS_CONTROL else list(cluster.get_data_directory(stale).glob("log-*")):
            path.unlink()
        if "--without-id" in sys.argv:
            (cluster.get_data_directory(stale) / "formation-id").unlink()
        cluster.start_replicas(*cluster.ids)
        wait_until(lambda: all("term" in cluster.get_status(replica) for replica in cluster.ids), 90, "the starts", 0.3)
        wait_until(lambda: cluster.run_cli("recover", "--confirm", "--timeout", 40, "--endpoints", cluster.get_endpoints(stale)).returncode == 0, 90, "the recovery", 1)
        cluster.wait_until_ready()
        cluster.kill_replicas(*cluster.ids)
        cluster.get_data_directory(stale).rename(cluster.get_volume(stale) / "first")
        cluster.wipe_replicas(*others)
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        cluster.move_leader(others[0])
        client = Client(cluster, others[0])
        client.create_event()
        require_condition(client.order_seat(7, "ada")["outcome"] == "ok", "the sale")
        cluster.wipe_replicas(stale)
        (cluster.get_volume(stale) / "first").rename(cluster.get_data_directory(stale))
        cluster.start_replicas(stale)
        wait_until(lambda: not all(map(cluster.is_running, cluster.ids)), 60, "an exit")
        time.sleep(4)
        stopped = [replica for replica in cluster.ids if not cluster.is_running(replica)]
        for replica in stopped:
            log_step(replica, cluster.read_process_log(replica).splitlines()[-1])
        return stopped != [stale] and f"{stopped} exited; the stale directory is that of {stale}"


run_scenario(run_test)
