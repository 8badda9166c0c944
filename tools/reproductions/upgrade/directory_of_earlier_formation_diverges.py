#!/usr/bin/env python3
"""D2, D7, B2: all replicas start on empty directories (unmounted volumes, a wrong path) and form a second log with the same cluster_id.

One original directory is then put back. It matches by term and index, rejoins, and serves a mix of both histories.
--control: that replica returns on an empty directory. REPLICA_COUNT: 9 by default.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(int(os.environ.get("REPLICA_COUNT", 9)), settings={"controller": False}, heap="256m") as cluster:
        client = Client(cluster, "tokyo-1")
        client.create_event()
        log_step(client.order_seat(1, "ada"), "term", cluster.get_status("tokyo-1")["term"])
        time.sleep(2)
        first_leader = cluster.find_leader()
        cluster.kill_replicas(*cluster.ids)
        for replica in cluster.ids:
            cluster.get_data_directory(replica).rename(cluster.get_volume(replica) / "unmounted")
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        time.sleep(10)  # A lower log time than the first log has would stop the replica instead.
        leader = cluster.find_leader()
        client = Client(cluster, leader)
        client.create_event()
        orders = [client.order_seat(seat, "bob") for seat in range(10, 20)]
        log_step(orders[0], "term", cluster.get_status(leader)["term"])
        victim = next(replica for replica in cluster.ids if replica not in (leader, first_leader))
        cluster.wipe_replicas(victim)
        if not IS_CONTROL:
            (cluster.get_volume(victim) / "unmounted").rename(cluster.get_data_directory(victim))
        cluster.start_replicas(victim)
        wait_until(lambda: not cluster.is_running(victim) or cluster.get_status(victim).get("ready"), 60, "the rejoin or stop")
        if not cluster.is_running(victim):
            return log_step(cluster.read_process_log(victim).splitlines()[-1])
        cluster.move_leader(victim)
        resale = Client(cluster, victim).order_seat(10, "eve")
        log_step(cluster.get_status(leader)["diagnosis"]["state"], resale, cluster.send_get(victim, "/v1/events/gig/orders/" + orders[0]["order_id"]))
        return resale["outcome"] == "ok" and f"seat 10 was sold as {orders[0]['order_id']} and as {resale['order_id']}"


run_scenario(run_test)
