#!/usr/bin/env python3
"""U7, U8: an interrupted recovery of the new build lets e15b2a44 move the log months ahead of the clock.

After the upgrade has completed, two recoveries from one copy of a directory then have the same term and the same ids,
although every clock is correct. --control: the first recovery is not interrupted.
"""
from mixed_cluster import *


def confirm_recovery(cluster, gateway):
    wait_until(lambda: cluster.run_cli("recover", "--confirm", "--timeout", 60, "--endpoints", cluster.get_endpoint(gateway),
                                       build=NEW).returncode == 0, 150, "the recovery", 1)
    cluster.wait_until_ready()


def recover_and_order(cluster, seat, buyer):
    cluster.wipe_replicas(*cluster.ids[1:])
    cluster.start_replicas(*cluster.ids)
    confirm_recovery(cluster, "tokyo-1")
    client = Client(cluster, "tokyo-1")
    orders = {client.order_seat(seat + offset, buyer)["order_id"]: seat + offset for offset in range(20)}
    term = cluster.get_status("tokyo-1")["term"]
    log_step("term", term, buyer, "has the orders", min(orders), "to", max(orders))
    time.sleep(2)
    return term, orders


def run_test():
    with MixedCluster(topology=THREE_REPLICAS) as cluster:
        winner = "tokyo-1"
        cluster.replace_build(NEW, winner)
        cluster.move_leader(winner)
        Client(cluster, winner).create_event()
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        cluster.wipe_replicas(*cluster.ids[1:])
        cluster.start_replicas(*cluster.ids)
        wait_until(lambda: f"on {winner}," in cluster.send_post(winner, "/v1/admin/recover").get("text", ""),
                   90, f"the offer of a recovery by {winner}", 0.5)
        if not IS_CONTROL:
            cluster.set_disk_fault(winner, KILL, MODIFY, "snapshot")
            wait_until(lambda: cluster.send_post(winner, "/v1/admin/recover", {"confirm": True})
                       and not cluster.is_running(winner), 60, f"the kill of {winner}")
            cluster.set_disk_fault(winner, NONE)
            # The operator rolls the replica back, and repeats the recovery.
            cluster.start_replicas(winner, build=OLD)
        confirm_recovery(cluster, winner)
        index = Client(cluster, winner).order_seat(0, "eve")["index"]
        log_step(f"index {index} is {(index / 1e6 - time.time()) / 86400:.2f} days ahead of the clock")

        cluster.replace_build(NEW, *cluster.ids)
        wait_until(lambda: cluster.get_protocol_versions() == {3}, 60, "protocol 3")
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        survivor = cluster.get_data_directory(winner)
        shutil.copytree(survivor, cluster.root / "copy")
        first_term, first_orders = recover_and_order(cluster, 100, "ada")
        cluster.kill_replicas(*cluster.ids)
        shutil.rmtree(survivor)
        shutil.copytree(cluster.root / "copy", survivor)
        second_term, second_orders = recover_and_order(cluster, 200, "bob")
        reissued = sorted(first_orders.keys() & second_orders.keys())
        if reissued:
            log_step("ada's id now names", cluster.read_with_retries(winner, f"/v1/events/gig/orders/{reissued[0]}"))
        return (reissued or first_term == second_term) and (
            f"{len(reissued)} of 20 order ids were issued again; the terms are {first_term} and {second_term}")


run_scenario(run_test)
