#!/usr/bin/env python3
"""U8: with the new build on all replicas, a recovery from a copy that predates the upgrade takes a small term.

A directory of an earlier recovery is then not fenced. It stops the recovered replicas as fenced instead.
--control: the copy is taken after the cluster version has risen.
"""
from mixed_cluster import *


def recover_cluster(cluster, buyer):
    cluster.wipe_replicas(*cluster.ids[1:])
    cluster.start_replicas(*cluster.ids)
    wait_until(lambda: cluster.run_cli("recover", "--confirm", "--timeout", 60, "--endpoints", cluster.get_endpoint("tokyo-1"),
                                       build=NEW).returncode == 0, 150, "the recovery", 1)
    cluster.wait_until_ready()
    order = Client(cluster, "tokyo-1").order_seat(1, buyer)
    log_step("term", cluster.get_status("tokyo-1")["term"], order)
    time.sleep(2)


def run_test():
    with MixedCluster(topology=THREE_REPLICAS) as cluster:
        survivor, peer = cluster.get_data_directory("tokyo-1"), cluster.get_data_directory("seoul-1")
        Client(cluster, "tokyo-1").create_event()
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        if not IS_CONTROL:
            shutil.copytree(survivor, cluster.root / "copy")
        cluster.replace_build(NEW, *cluster.ids)
        wait_until(lambda: cluster.get_protocol_versions() == {3}, 60, "protocol 3")
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        if IS_CONTROL:
            shutil.copytree(survivor, cluster.root / "copy")
        recover_cluster(cluster, "ada")
        cluster.kill_replicas(*cluster.ids)
        shutil.copytree(peer, cluster.root / "lost")
        shutil.rmtree(survivor)
        shutil.copytree(cluster.root / "copy", survivor)
        recover_cluster(cluster, "bob")
        cluster.wipe_replicas("seoul-1")
        shutil.copytree(cluster.root / "lost", peer)
        cluster.start_replicas("seoul-1")
        wait_until(lambda: not all(map(cluster.is_running, cluster.ids)), 60, "the exit of a replica")
        time.sleep(5)
        stopped = [replica for replica in cluster.ids if not cluster.is_running(replica)]
        for replica in stopped:
            log_step(replica, cluster.find_log_lines(replica, "fenced")[-1][:300])
        return stopped != ["seoul-1"] and f"the obsolete directory on seoul-1 stopped {stopped}"


run_scenario(run_test)
