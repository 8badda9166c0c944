#!/usr/bin/env python3
"""B1, I1: a recovery whose only survivor has lost its metadata takes a new formation id, and so fences no earlier directory.

All volumes but one are absent, and the survivor has lost its log segments, but has its snapshot. After the recovery and a sale, the machines
reboot with the absent volumes mounted again. These must be fenced. Instead they stop the survivor, and sell its seat again.
--control: the survivor's log is intact. --released: runs RELEASED_CHECKOUT. REPLICA_COUNT: 9 by default.
"""
from serve_cluster import *

BUILD = OLD if "--released" in sys.argv else NEW


def run_test():
    with ServeCluster(int(os.environ.get("REPLICA_COUNT", 9)), build=BUILD, settings={"controller": False}, heap="384m") as cluster:
        survivor, *others = cluster.ids
        cluster.move_leader(survivor)
        Client(cluster, survivor).create_event()
        while not cluster.find_log_lines(survivor, "SNAPSHOT_SAVED"):
            append_padding(cluster, survivor, 4, 4)
        cluster.kill_replicas(*cluster.ids)
        for replica in others:
            cluster.get_data_directory(replica).rename(cluster.get_volume(replica) / "unmounted")
        segments = sorted(cluster.get_data_directory(survivor).glob("log-*"))
        log_step("segments:", [path.name for path in segments])
        for path in [] if IS_CONTROL else segments:
            if "--headers" in sys.argv:
                with open(path, "r+b") as file:
                    file.write(bytes(512))
            else:
                path.unlink()
        cluster.start_replicas(*cluster.ids)
        wait_until(lambda: all("term" in cluster.get_status(replica) for replica in cluster.ids), 90, "the starts", 0.3)
        wait_until(lambda: cluster.run_cli("recover", "--confirm", "--timeout", 40, "--endpoints", cluster.get_endpoints(survivor), build=BUILD).returncode == 0, 90, "the recovery", 1)
        cluster.wait_until_ready()
        sale = Client(cluster, survivor).order_seat(7, "ada")
        require_condition(sale["outcome"] == "ok", f"the sale: {sale}")
        time.sleep(2)
        cluster.wipe_replicas(*others)
        for directory in cluster.root.glob("sunlog-*"):  # A reboot empties the runtime directory.
            shutil.rmtree(directory)
        for replica in others:
            (cluster.get_volume(replica) / "unmounted").rename(cluster.get_data_directory(replica))
        time.sleep(4)
        cluster.start_replicas(*others)
        wait_until(lambda: not any(map(cluster.is_running, others)) or cluster.get_status(others[0]).get("ready"), 90, "fencing or readiness", 0.3)
        time.sleep(3)
        for replica in cluster.ids:
            log_step(replica, cluster.get_status(replica).get("role") if cluster.is_running(replica) else cluster.read_process_log(replica).splitlines()[-1])
        if cluster.is_running(others[0]):
            resale = Client(cluster, others[0]).order_seat(7, "eve")
            return resale["outcome"] == "ok" and f"seat 7 was sold as {sale['order_id']} and as {resale['order_id']}"


run_scenario(run_test)
