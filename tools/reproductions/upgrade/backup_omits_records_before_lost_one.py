#!/usr/bin/env python3
"""U1: a backup omits all retained records before a lost one, and exits with 0, once any peer's retention has passed it.

A recovery from one disk with one corrupt feed byte loses one record. seoul-1 has a smaller size limit, as on a smaller volume.
--control: all replicas have the same limit. --released: run e15b2a44.
"""
from recovery_harness import *


def run_test():
    with MixedCluster(["controller=false"], topology=THREE_REPLICAS, initial_build=BUILD) as cluster:
        cluster.move_leader("tokyo-1")
        client = Client(cluster, "tokyo-1")
        client.create_event()
        orders = [client.order_seat(seat, "ada") for seat in range(100)]
        client.order_seat(100, "corrupt-buyer")
        client.order_seat(101, "bob")
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        recover_cluster(cluster, "tokyo-1")
        time.sleep(3)
        cluster.kill_replicas(*cluster.ids)
        segment = sorted(cluster.get_data_directory("tokyo-1").glob("feed-0*"))[0]
        corrupt_byte(segment, segment.read_bytes().index(b"corrupt-buyer"))
        if not IS_CONTROL:
            settings = json.loads(cluster.get_configuration_path("seoul-1").read_text())["settings"]
            cluster.update_configuration("seoul-1", settings={**settings, "log_retention": "16MiB"})
        recover_cluster(cluster, "tokyo-1")
        append_padding(cluster, "tokyo-1", 24)
        time.sleep(5)
        page = cluster.read_with_retries("tokyo-2", "/v1/log?from=1&limit=1000")
        expected = {order["index"] for order in orders}
        require_condition(expected <= {entry["index"] for entry in page["entries"]}, "tokyo-2 lacks the orders' records")
        log_step("truncated_before:", cluster.read_with_retries("tokyo-2", "/v1/log?limit=1").get("truncated_before"))
        result = write_backup(cluster, "tokyo-2", "full.backup")
        listing = cluster.run_cli("log", "--backup", cluster.root / "full.backup", "--json", "--limit", 120).stdout
        missing = expected - {json.loads(line).get("index") for line in listing.splitlines()}
        return missing and f"the backup exits with {result.returncode}, and lacks {len(missing)} of 100 orders' records that its replica retains"


run_scenario(run_test)
