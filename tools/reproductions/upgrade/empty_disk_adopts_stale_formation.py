#!/usr/bin/env python3
"""D2: empty disks adopt the formation id of one stale directory that starts before the cluster's own directories.

Default: one empty disk; it later exits instead of rejoining. --majority: the empty disks and the stale directory
are a majority, and every survivor exits. --control: the stale directory starts last. REPLICA_COUNT: 9 by default.
--recovered: the cluster of the stale directory had one recovery, so its generation is the later one.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(int(os.environ.get("REPLICA_COUNT", 9)), settings={"controller": False}, heap="256m") as cluster:
        empty_count = len(cluster.ids) // 2 if "--majority" in sys.argv else 1
        stale, empty, survivors = cluster.ids[0], cluster.ids[1:1 + empty_count], cluster.ids[1 + empty_count:]
        Client(cluster, stale).create_event()
        if "--recovered" in sys.argv:
            time.sleep(2)
            cluster.kill_replicas(*cluster.ids)
            cluster.wipe_replicas(*cluster.ids[1:4])
            cluster.start_replicas(*cluster.ids)
            wait_until(lambda: all("term" in cluster.get_status(replica) for replica in cluster.ids), 90, "the starts", 0.3)
            wait_until(lambda: cluster.run_cli("recover", "--confirm", "--timeout", 40, "--endpoints", cluster.get_endpoints(stale)).returncode == 0, 90, "the recovery", 1)
            cluster.wait_until_ready()
        cluster.kill_replicas(*cluster.ids)
        cluster.get_data_directory(stale).rename(cluster.get_volume(stale) / "stale")
        cluster.wipe_replicas(*empty, *survivors)
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        client = Client(cluster, survivors[0])
        client.create_event()
        require_condition(client.order_seat(1, "ada")["outcome"] == "ok", "the sale")
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        cluster.wipe_replicas(stale, *empty)
        (cluster.get_volume(stale) / "stale").rename(cluster.get_data_directory(stale))
        for group in (empty, survivors, [stale]) if IS_CONTROL else ([stale, *empty], survivors):
            cluster.start_replicas(*group)
            wait_until(lambda: all(not cluster.is_running(replica) or "term" in cluster.get_status(replica) for replica in group), 90, "the starts", 0.3)
            time.sleep(5)
        poll_until(lambda: not all(map(cluster.is_running, empty + survivors)), 8)
        stopped = [replica for replica in empty + survivors if not cluster.is_running(replica)]
        for replica in cluster.ids:
            log_step(replica, cluster.get_status(replica).get("diagnosis") if cluster.is_running(replica) else cluster.read_process_log(replica).splitlines()[-1])
        require_condition(all(cluster.find_log_lines(replica, "another formation") for replica in stopped), "an exit has another cause")
        if stopped:
            return f"{stopped} exited; the empty disks are {empty}"
        if "--majority" not in sys.argv:
            cluster.wipe_replicas(stale)
            cluster.start_replicas(stale)
            cluster.wait_until_ready()
            time.sleep(2)
            status = cluster.get_status(stale)
            log_step("after the wipe of the stale directory, the term is", status["term"])
            if int(status["term"]) >= 1000 or cluster.find_log_lines(stale, "has seen"):
                return "a term or a mark of the stale formation has reached the cluster"


run_scenario(run_test)
