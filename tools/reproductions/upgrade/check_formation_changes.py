#!/usr/bin/env python3
"""U6: random faults among one survivor, one stale directory and empty disks. After the stale one's wipe, a recovery must keep the sale.

RECOVERED lists the formations that had a recovery (stale, survivor). STEPS replaces the random steps of SEED.
"""
import os, random, sys

from serve_cluster import *

RECOVERED = os.environ.get("RECOVERED", "stale")
generator = random.Random(os.environ.get("SEED", "1"))


def run_test():
    with ServeCluster(int(os.environ.get("REPLICA_COUNT", 5)), settings={"controller": False}, heap="256m") as cluster:
        stale, survivor, *empty = cluster.ids

        def start_group(*replicas):
            cluster.start_replicas(*replicas)
            wait_until(lambda: all(not cluster.is_running(replica) or "term" in cluster.get_status(replica) for replica in replicas), 90, "the starts", 0.3)
            time.sleep(2)

        def confirm_recovery(replica, timeout_s=15):
            result = cluster.run_cli("recover", "--confirm", "--timeout", timeout_s, "--endpoints", cluster.get_endpoints(replica))
            log_step("recover at", replica, result.returncode, (result.stdout + result.stderr).strip()[-230:])
            return result.returncode == 0

        def recover_from(replica):
            time.sleep(1)
            cluster.wipe_replicas(*empty)
            start_group(*empty)
            wait_until(lambda: confirm_recovery(replica), 60, "a recovery", 1)
            cluster.wait_until_ready()

        def log_states(step):
            log_step(step, [(cluster.get_status(replica).get("term"), len(cluster.find_log_lines(replica, "OTHER_FORMATION"))) for replica in cluster.ids])

        Client(cluster, stale).create_event()
        if "stale" in RECOVERED:
            recover_from(stale)
        cluster.kill_replicas(*cluster.ids)
        cluster.get_data_directory(stale).rename(cluster.get_volume(stale) / "stale")
        cluster.wipe_replicas(survivor, *empty)
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        client = Client(cluster, survivor)
        client.create_event()
        order_id = client.order_seat(1, "ada")["order_id"]
        if "survivor" in RECOVERED:
            recover_from(survivor)
        time.sleep(1)
        cluster.kill_replicas(*cluster.ids)
        cluster.wipe_replicas(stale, *empty)
        (cluster.get_volume(stale) / "stale").rename(cluster.get_data_directory(stale))
        start_group(survivor, *empty)
        start_group(stale)
        log_states("start")
        random_steps = ["pause-survivor", *generator.sample(
            ["pause-survivor", "pause-stale", "restart-survivor", "restart-stale", "restart-empty", "wipe-empty", "recover-empty", "recover-stale", "write-empty"], 6)]
        for step in [] if IS_CONTROL else os.environ.get("STEPS", "").split() or random_steps:
            action, role = step.split("-")
            target = {"survivor": survivor, "stale": stale, "empty": generator.choice(empty)}[role]
            if action == "pause":
                cluster.send_signal(signal.SIGSTOP, target)
                time.sleep(2)
                cluster.send_signal(signal.SIGCONT, target)
                time.sleep(3)
            elif action == "recover":
                confirm_recovery(target, 4)
            elif action == "unmount":  # One start on an empty mount point, and then one on the volume.
                cluster.kill_replicas(target, signal_number=signal.SIGTERM)
                volume = cluster.get_data_directory(target).rename(cluster.get_volume(target) / "volume")
                start_group(target)
                time.sleep(3)
                cluster.wipe_replicas(target)
                volume.rename(cluster.get_data_directory(target))
                start_group(target)
            elif action == "write":
                cluster.send_post(target, "/v1/clients")
            else:
                (cluster.wipe_replicas if action == "wipe" else cluster.kill_replicas)(target)
                start_group(target)
            log_states(step)
        cluster.wipe_replicas(stale)
        start_group(stale)
        log_states("wipe-stale")
        if stopped := [replica for replica in cluster.ids if not cluster.is_running(replica)]:
            return f"{stopped} exited: {cluster.read_process_log(stopped[0]).splitlines()[-1]}"
        if not poll_until(lambda: confirm_recovery(survivor), 20, 4):
            return "the recovery is refused"
        cluster.wait_until_ready()
        orders = [cluster.read_with_retries(replica, f"/v1/events/gig/orders/{order_id}")["outcome"] for replica in cluster.ids]
        return set(orders) != {"ok"} and f"the sale is lost: {orders}"


run_scenario(run_test)
