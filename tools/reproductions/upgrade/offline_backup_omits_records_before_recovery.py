#!/usr/bin/env python3
"""U3, C6: the offline backup omits a detached feed segment whose records a recovery has kept.

The segment becomes a symbolic link to itself for one start, so `open` and `stat` fail (CRASH-26).
--control: no recovery.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(3) as cluster:
        survivor, *others = cluster.ids
        client = Client(cluster, survivor)
        client.create_event()
        orders = [client.order_seat(seat, "ada")["order_id"] for seat in range(50)]
        time.sleep(2)
        if not IS_CONTROL:
            cluster.kill_replicas(*others)
            cluster.wipe_replicas(*others)
            cluster.start_replicas(*others)
            wait_until(lambda: all("term" in cluster.get_status(replica) for replica in others), 90, "the starts", 0.3)
            time.sleep(5)
            result = cluster.run_cli("recover", "--confirm", "--timeout", 40, "--endpoints", cluster.get_endpoints(survivor))
            require_condition(result.returncode == 0, f"the recovery: {result.stderr}")
            cluster.wait_until_ready()
        append_padding(cluster, survivor, 75, 4)
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids, signal_number=signal.SIGTERM)
        directory, backup = cluster.get_data_directory(survivor), cluster.root / "backup"
        segment = min(directory.glob("feed-0*"))
        original = segment.rename(cluster.root / "segment")
        segment.symlink_to(segment.name)
        cluster.start_replicas(survivor)
        wait_until(lambda: not cluster.is_running(survivor) or "term" in cluster.get_status(survivor), 90, "the start", 0.3)
        if not cluster.is_running(survivor):
            return "the replica does not start if open and stat of a feed segment fail"
        cluster.kill_replicas(survivor, signal_number=signal.SIGTERM)
        detached = list(directory.glob("detached-feed-*"))
        require_condition(len(detached) == 1, f"the detached files: {detached}")
        original.rename(detached[0])
        result = cluster.run_cli("backup", backup, "--config", cluster.get_configuration_path(survivor))
        listing = cluster.run_cli("log", "--backup", backup, "--json", "--limit", 60).stdout
        order_count = sum(f'"{order}"' in listing for order in orders)
        log_step(detached[0].name, result.returncode, result.stdout, result.stderr, order_count)
        return order_count < 50 and f"the backup has {order_count} of 50 orders' records"


run_scenario(run_test)
