#!/usr/bin/env python3
"""U8, J8: a lost leader's slow wall clock moves the next recovery's term and range into the future.

The cluster has been recovered once. The clock of seoul-1, its leader, is then one hour behind for its last writes.
All clocks are correct from before the next recovery on. By default an older backup is then restored, and a lost checkout is rerun.
--fence: instead, a recovery from an older copy follows, and a directory of the obsolete recovery is put back.
--control: no clock is ever wrong. --released: run e15b2a44.
"""
from recovery_harness import *


def check_restore(cluster):
    shop = Shop(cluster, cluster.root / "shop")
    order_id = shop.run_checkout(cluster, "c1")
    cluster.kill_replicas(*cluster.ids)
    os.environ["BASE_PORT"] = str(int(os.environ["BASE_PORT"]) + 100)
    with MixedCluster(arguments=["--restore", cluster.root / "early.backup"], topology=THREE_REPLICAS, initial_build=BUILD) as restored:
        log_step("the feed at the lost order:", restored.read_with_retries("tokyo-1", f"/v1/log?from={order_id[1:]}"))
        result = shop.run_checkout(restored, "c1")
        return not shop.is_refunded("c1") and f"the restore lost {order_id}, but its rerun returns {result!r} and keeps the charge"


def check_fence(cluster):
    obsolete_term = cluster.get_status("tokyo-1")["term"]
    log_step("ada:", Client(cluster, "tokyo-1").order_seat(7, "ada"))
    time.sleep(2)
    cluster.kill_replicas(*cluster.ids)
    shutil.move(cluster.get_data_directory("tokyo-2"), cluster.root / "obsolete")
    cluster.get_data_directory("tokyo-2").mkdir()
    cluster.wipe_replicas("tokyo-1")
    shutil.copytree(cluster.root / "copy", cluster.get_data_directory("tokyo-1"))
    recover_cluster(cluster, "tokyo-1")
    term = cluster.get_status("tokyo-1")["term"]
    order = Client(cluster, "tokyo-1").order_seat(7, "bob")
    log_step("terms:", obsolete_term, term, "bob:", order)
    cluster.wipe_replicas("tokyo-2")
    shutil.move(cluster.root / "obsolete", cluster.get_data_directory("tokyo-2"))
    cluster.start_replicas("tokyo-2")
    time.sleep(20)
    for replica in cluster.ids:
        log_step(replica, "running:", cluster.is_running(replica), cluster.read_process_log(replica).splitlines()[-1][:400])
    response = cluster.send_get("tokyo-1", f"/v1/events/gig/orders/{order['order_id']}")
    log_step("bob's order:", response)
    return (term <= obsolete_term or response["outcome"] != "ok") and (
        f"the later recovery has term {term}, and the earlier one {obsolete_term}; bob's order reads as {response['outcome']}")


def run_test():
    with MixedCluster(["controller=false"], topology=THREE_REPLICAS, initial_build=BUILD) as cluster:
        Client(cluster, "tokyo-1").create_event()
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        recover_cluster(cluster, "tokyo-1")
        require_condition(write_backup(cluster, "tokyo-1", "early.backup").returncode == 0, "the backup failed")
        cluster.move_leader("seoul-1")
        if "--fence" in sys.argv:
            cluster.kill_replicas("tokyo-1", signal_number=signal.SIGTERM)
            shutil.copytree(cluster.get_data_directory("tokyo-1"), cluster.root / "copy")
            cluster.start_replicas("tokyo-1")
            cluster.wait_until_ready()
            cluster.move_leader("seoul-1")
        cluster.set_wall_clock_offset("seoul-1", 0 if IS_CONTROL else -3600)
        time.sleep(1)
        Client(cluster, "tokyo-1").order_seat(500, "eve")
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        cluster.set_wall_clock_offset("seoul-1", 0)
        recover_cluster(cluster, "tokyo-1")
        log_step(f"the range is {cluster.get_status('tokyo-1')['last_index'] / 1e6 - time.time():.0f} s ahead of the clock")
        return check_fence(cluster) if "--fence" in sys.argv else check_restore(cluster)


run_scenario(run_test)
