#!/usr/bin/env python3
"""U3, C6: after two corrupt bytes in the oldest feed segment and a start without a quorum, the offline backup exits with 0.

It omits the intact records between the two bytes, which the same command included before that start.
--control: no start.
"""
from harness import *


def corrupt_byte(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)


def run_test():
    with Cluster(["controller=false"], topology=THREE_REPLICAS) as cluster:
        client = Client(cluster, "tokyo-1")
        client.create_event()
        order = client.order_seat(7, "ada")
        append_padding(cluster, "tokyo-1", 48)
        time.sleep(3)
        cluster.kill_replicas(*cluster.ids)
        directory = cluster.get_data_directory("tokyo-1")
        require_condition(list(directory.glob("snapshot-0*")), "no snapshot exists")
        segment = min(directory.glob("feed-0*"))
        for offset in [60, 15_000_000]:
            corrupt_byte(segment, offset)
        if not IS_CONTROL:
            cluster.start_replicas("tokyo-1")
            wait_until(lambda: list(directory.glob("detached-feed-*")), 60, "the repair of the segment")
            time.sleep(5)
            cluster.kill_replicas("tokyo-1", signal_number=signal.SIGTERM)
        backup = cluster.run_cli("backup", cluster.root / "sale.backup", "--data-directory", directory)
        log_step("backup:", backup.returncode, backup.stdout, backup.stderr)
        inspection = cluster.run_cli("log", "--data-directory", directory, "--limit", 1)
        log_step("inspection:", inspection.returncode, inspection.stdout[:400])
        page = cluster.run_cli("log", "--backup", cluster.root / "sale.backup", "--from", order["index"], "--limit", 1)
        log_step("the order's record:", page.returncode, page.stdout[:200], page.stderr)
        return backup.returncode == 0 and '"ada"' not in page.stdout and (
            f"the backup exited with 0, but lacks the intact record of {order['order_id']}")


run_scenario(run_test)
