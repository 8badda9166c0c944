#!/usr/bin/env python3
"""U8: beside a replica of the old build, two recoveries from one copy of a directory have the same term.

A directory of the first is then not fenced. --control runs the new build on all replicas.
"""
from mixed_cluster import *


def recover_cluster(cluster):
    cluster.wipe_replicas(*cluster.ids[1:])
    cluster.start_replicas(*cluster.ids)
    wait_until(lambda: cluster.run_cli("recover", "--confirm", "--timeout", 60, "--endpoints", cluster.get_endpoint("tokyo-1"),
                                       build=NEW).returncode == 0, 120, "the recovery", 1)
    cluster.wait_until_ready()
    order = Client(cluster, "tokyo-1").order_seat(1, "ada")
    log_step("term", cluster.get_status("tokyo-1")["term"], order)
    time.sleep(2)
    cluster.kill_replicas(*cluster.ids)


def run_test():
    with MixedCluster(topology=THREE_REPLICAS, initial_build=NEW if IS_CONTROL else OLD) as cluster:
        cluster.replace_build(NEW, "tokyo-1")
        Client(cluster, "tokyo-1").create_event()
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        survivor, peer = cluster.get_data_directory("tokyo-1"), cluster.get_data_directory("seoul-1")
        shutil.copytree(survivor, cluster.root / "copy")
        recover_cluster(cluster)
        shutil.copytree(peer, cluster.root / "lost")
        shutil.rmtree(survivor)
        shutil.copytree(cluster.root / "copy", survivor)
        recover_cluster(cluster)
        shutil.rmtree(peer)
        shutil.copytree(cluster.root / "lost", peer)
        cluster.start_replicas(*cluster.ids)
        if not poll_until(lambda: cluster.find_log_lines("seoul-1", "fenced"), 40):
            return "the directory of the first recovery is not fenced"


run_scenario(run_test)
