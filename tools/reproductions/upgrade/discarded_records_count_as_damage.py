#!/usr/bin/env python3
"""C6, U3: the offline tools report damage for a healthy directory whose detached records a recovery has discarded.

--control: the survivor's log is not corrupted, so nothing is detached. --released: runs RELEASED_CHECKOUT.
"""
from serve_cluster import *

if "--released" in sys.argv:
    CHECKOUTS[NEW] = CHECKOUTS[OLD]


def run_test():
    with ServeCluster(3) as cluster:
        survivor, *others = cluster.ids
        client = Client(cluster, survivor)
        client.create_event()
        for seat in range(50):
            client.order_seat(seat, f"buyer-{seat:02}")
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        cluster.wipe_replicas(*others)
        directory = cluster.get_data_directory(survivor)
        with open(min(directory.glob("log-*[0-9]")), "r+b") as file:
            file.seek(file.read().index(b"buyer-25"))
            file.write(b"" if IS_CONTROL else b"XXXX")
        cluster.start_replicas(*cluster.ids)
        wait_until(lambda: cluster.run_cli("recover", "--confirm", "--timeout", 60, "--endpoints", cluster.get_endpoints(survivor)).returncode == 0, 90, "the recovery")
        cluster.wait_until_ready()
        append_padding(cluster, survivor, 60, 4)
        wait_until(lambda: list(directory.glob("snapshot-0*")), 20, "a snapshot")
        cluster.kill_replicas(*cluster.ids, signal_number=signal.SIGTERM)
        exit_codes = []
        for step in range(2):
            if step:
                cluster.start_replicas(*cluster.ids)
                cluster.wait_until_ready()
                time.sleep(8)
                log_step(cluster.get_status(survivor).get("feed"), cluster.get_status(survivor).get("restart_safe"))
                cluster.kill_replicas(*cluster.ids, signal_number=signal.SIGTERM)
            result = cluster.run_cli("backup", cluster.root / f"backup-{step}", "--config", cluster.get_configuration_path(survivor))
            exit_codes += [result.returncode, cluster.run_cli("log", "--data-directory", directory, "--limit", 1).returncode]
            log_step(sorted(os.listdir(directory))[:4], exit_codes, result.stderr[-250:])
        return any(exit_codes) and f"backup and log exit with {exit_codes}, before and after a restart"


run_scenario(run_test)
