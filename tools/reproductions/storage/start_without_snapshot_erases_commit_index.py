#!/usr/bin/env python3
"""One start without the snapshot erases the saved commit index, so a recovery discards committed sales.

All replicas stop in order, seconds after the last sale, and two of three lose their disks. The survivor starts once without
its snapshot manifest. The file is then put back, as docs/storage.md allows, and the cluster is recovered.
--control: the file is put back before any start.
"""
from harness import *

SURVIVOR = "tokyo-1"


def read_plan(cluster):
    return wait_until(lambda: cluster.run_cli("recover", "--dir", cluster.directory).stdout, 90, "a recovery plan", 1)


def run_test():
    with Cluster(topology=THREE_REPLICAS) as cluster:
        directory = cluster.get_data_directory(SURVIVOR)
        client = Client(cluster, SURVIVOR)
        client.create_event()
        while (directory / "log-0000000000000000001").exists():
            append_padding(cluster, SURVIVOR, 16)
        time.sleep(5)
        orders = [client.order_seat(seat, "ada") for seat in range(10)]
        time.sleep(3)
        cluster.kill_replicas(*cluster.ids, signal_number=signal.SIGTERM)
        cluster.wipe_replicas(*[replica for replica in cluster.ids if replica != SURVIVOR])
        manifest = max(directory.glob("snapshot-0*"))
        require_condition(int(manifest.name[9:]) < orders[-1]["index"], "an order must follow the snapshot")
        manifest.rename(cluster.root / "manifest")
        if not IS_CONTROL:
            cluster.start_replicas(SURVIVOR)
            wait_until(lambda: "role" in cluster.get_status(SURVIVOR), 90, "the start without the snapshot")
            time.sleep(2)
            cluster.kill_replicas(SURVIVOR, signal_number=signal.SIGTERM)
        (cluster.root / "manifest").rename(manifest)
        cluster.start_replicas(*cluster.ids)
        log_step(read_plan(cluster))
        cluster.run_cli("recover", "--confirm", "--timeout", 60, "--dir", cluster.directory)
        cluster.wait_until_ready()
        lost = [order["order_id"] for order in orders if cluster.read_with_retries(
            SURVIVOR, f"/v1/events/gig/orders/{order['order_id']}")["outcome"] != "ok"]
        return lost and f"the committed orders {lost} were in the surviving log, but are lost"


run_scenario(run_test)
