#!/usr/bin/env python3
"""U3, C6 (LOSS-49): the offline commands ignore the mark of a moved, rolled-back directory once the replica has started on an empty one.

--control: the replica is not started again. Run from a checkout, with BASE_PORT set.
"""
import os, sys

from serve_cluster import *


def run_test():
    with ServeCluster(3, settings={"controller": False}) as cluster:
        client, directory = Client(cluster, "tokyo-1"), cluster.get_data_directory("tokyo-1")
        client.create_event()
        cluster.kill_replicas("tokyo-1")
        contents = {path.name: path.read_bytes() for path in directory.iterdir()}
        cluster.start_replicas("tokyo-1")
        cluster.wait_until_ready()
        for seat in range(10):
            require_condition(client.order_seat(seat, "ada")["outcome"] == "ok", "an order failed")
        time.sleep(1)
        cluster.kill_replicas(*cluster.ids)
        for path in directory.iterdir():
            if path.name not in contents:
                path.unlink()
        for name, content in contents.items():  # A rollback keeps the inode of identity.
            (directory / name).write_bytes(content)
        moved = directory.rename(directory.with_suffix(".old"))
        if not IS_CONTROL:
            cluster.start_replicas("tokyo-1")
            wait_until(lambda: "term" in cluster.get_status("tokyo-1"), 60, "the start", 0.3)
            cluster.kill_replicas("tokyo-1")
        results = [cluster.run_cli("log", "--data-directory", moved, "--limit", 1),
                   cluster.run_cli("backup", cluster.root / "backup", "--data-directory", moved)]
        exit_codes = [result.returncode for result in results]
        log_step(exit_codes, results[1].stdout, results[1].stderr)
        return exit_codes != [1, 1] and f"log and backup exit with {exit_codes}, although the directory has lost 10 orders"


run_scenario(run_test)
