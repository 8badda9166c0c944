#!/usr/bin/env python3
"""LOSS-35, HANG-96: replicas keep acknowledging while their runtime directory is unusable, or do not return after its repair.

--control: the directory is only deleted, so the replicas create it again and keep running.
"""
from serve_cluster import *

MESSAGE = "cannot keep the rollback watermark"


def run_test():
    with ServeCluster(3) as cluster:
        replica = cluster.ids[0]
        client = Client(cluster, replica)
        client.create_event()
        require_condition(client.order_seat(7, "ada")["outcome"] == "ok", "the sale")
        [runtime_directory] = cluster.root.glob("sunlog-*/")
        shutil.rmtree(runtime_directory)
        if IS_CONTROL:
            wait_until(lambda: len(list(runtime_directory.glob("watermark-*"))) == 3, 10, "the watermarks", 0.3)
            return client.order_seat(8, "bob")["outcome"] != "ok" and "the cluster has stopped"
        runtime_directory.touch()
        for attempt in ("running", "starting"):
            if not poll_until(lambda: all(cluster.children[each].poll() for each in cluster.ids), 30, 0.3):
                return f"a {attempt} replica continues without its watermark"
            log_step(attempt, cluster.find_log_lines(replica, MESSAGE)[-1:])
            if attempt == "starting":
                runtime_directory.unlink()
            cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        resale = Client(cluster, replica).order_seat(7, "eve")
        return resale.get("reason") != "seat_unavailable" and f"the second order of seat 7: {resale}"


run_scenario(run_test)
