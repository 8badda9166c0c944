#!/usr/bin/env python3
"""U10: an empty disk keeps the cluster version of a stale directory after it has joined a cluster in a rolling upgrade.

One replica briefly runs on a directory of an earlier formation of protocol 3, beside one empty disk, and then on its own directory.
--control: it starts on its own directory at once.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(3, settings={"controller": False}, heap="384m") as cluster:
        stale, empty, released = cluster.ids
        Client(cluster, stale).create_event()
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        data, volume = cluster.get_data_directory(stale), cluster.get_volume(stale)
        data.rename(volume / "stale")
        cluster.wipe_replicas(empty, released)
        cluster.builds[released] = OLD
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        Client(cluster, released).create_event()
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        cluster.wipe_replicas(empty)
        cluster.start_replicas(empty)
        if not IS_CONTROL:
            data.rename(volume / "current")
            (volume / "stale").rename(data)
            cluster.start_replicas(stale)
            wait_until(lambda: all("term" in cluster.get_status(replica) for replica in (stale, empty)), 90, "the starts", 0.3)
            time.sleep(4)
            cluster.wipe_replicas(stale)
            (volume / "current").rename(data)
        cluster.start_replicas(stale, released)
        cluster.wait_until_ready()
        cluster.move_leader(empty)
        client = Client(cluster, empty)
        log_step(client.order_seat(1, "ada"))
        cluster.kill_replicas(released)
        append_padding(cluster, empty, int(os.environ.get("PADDING_MIB", 0)), 8)
        cluster.kill_replicas(stale)
        time.sleep(5)
        cluster.start_replicas(released)
        wait_until(lambda: "term" in cluster.get_status(released), 90, "the start", 0.3)
        order = {"client_id": client.client_id, "sequence": 2, "buyer": "bob", "seats": [2]}
        resumed = poll_until(lambda: cluster.send_post(empty, "/v1/events/gig/orders", order)["outcome"] == "ok", 40, 0.3)
        for replica in (empty, released):
            log_step(replica, cluster.get_status(replica).get("diagnosis"), cluster.read_process_log(replica).splitlines()[-3:])
        log_step(cluster.find_log_lines(released, "SNAPSHOT_INSTALLED"), cluster.find_log_lines(released, "malformed")[-1:])
        return not resumed and "an election quorum with its data is connected, but no write succeeds for 40 s"


run_scenario(run_test)
