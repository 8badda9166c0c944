#!/usr/bin/env python3
"""U7, U8: nine replicas with delays recover from an old copy; only the most distant machine has a mark of the lost recovery.

--control: no clock is wrong.
"""
from recovery_harness import *


def run_test():
    with MixedCluster(["controller=false"], initial_build=NEW) as cluster:
        Client(cluster, "tokyo-1").create_event()
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        shutil.copytree(cluster.get_data_directory("tokyo-1"), cluster.root / "copy")
        cluster.set_wall_clock_offset("tokyo-1", 0 if IS_CONTROL else 3600)
        recover_cluster(cluster, "tokyo-1")
        lost_index = Client(cluster, "london-2").order_seat(7, "ada")["index"]
        cluster.kill_replicas(*cluster.ids)
        cluster.set_wall_clock_offset("tokyo-1", 0)
        cluster.get_data_directory("tokyo-1").rename(cluster.root / "lost")
        for mark in cluster.root.glob("sunlog-*/*"):
            if not mark.read_bytes().rstrip(b"/").endswith(b"london-2"):
                mark.unlink()
        shutil.copytree(cluster.root / "copy", cluster.get_data_directory("tokyo-1"))
        cluster.wipe_replicas(*cluster.ids[1:])
        cluster.start_replicas("london-2")
        wait_until(lambda: "term" in cluster.get_status("london-2"), 60, "the start")
        cluster.kill_replicas("london-2")
        cluster.start_replicas(*cluster.ids)
        wait_until(lambda: cluster.send_post("virginia-1", "/v1/admin/recover", {"confirm": False})["outcome"] == "ok", 90, "the dry run", 1)
        time.sleep(3)
        log_step("confirming")
        result = cluster.run_cli("recover", "--confirm", "--endpoints", cluster.get_endpoint("virginia-1"))
        log_step(result.returncode, result.stdout, result.stderr, cluster.find_log_lines("tokyo-1", "ELECTION_")[-4:])
        cluster.wait_until_ready(timeout_s=40)
        index = Client(cluster, "tokyo-1").order_seat(7, "bob")["index"]
        log_step(lost_index, index)
        cluster.wipe_replicas("tokyo-1")
        (cluster.root / "lost").rename(cluster.get_data_directory("tokyo-1"))
        cluster.start_replicas("tokyo-1")
        poll_until(lambda: not cluster.is_running("tokyo-1"), 25)
        stopped = [replica for replica in cluster.ids if not cluster.is_running(replica)]
        return (index <= lost_index or stopped != ["tokyo-1"]) and f"index {index}, lost index {lost_index}, stopped {stopped}"


run_scenario(run_test)
