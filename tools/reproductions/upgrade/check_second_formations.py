#!/usr/bin/env python3
"""D2, D7: a directory of another formation stops, and the cluster that it meets keeps selling.

The logs come from the released build, from this one, and from two restores under one cluster_id.
The released build must also stop on an empty directory in a cluster that this one has formed.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(3, build=OLD, settings={"controller": False}, heap="256m") as cluster:
        victim, leader = cluster.ids[:2]
        backup, failures, seats = cluster.root / "sale.backup", [], iter(range(1, 100))

        def sell_seat(creates_event=False):
            cluster.move_leader(leader)
            client = Client(cluster, leader)
            if creates_event:
                client.create_event()
            require_condition(client.order_seat(next(seats), "ada")["outcome"] == "ok", "a sale")

        def start_formation(previous_name, restores_backup=False):
            cluster.kill_replicas(*cluster.ids)
            for replica in cluster.ids:
                cluster.get_data_directory(replica).rename(cluster.get_volume(replica) / previous_name)
            if restores_backup:
                cluster.cluster_id = "second"
                cluster.write_configurations()
                result = cluster.run_cli("restore", backup, "--config", cluster.get_configuration_path(leader))
                require_condition(result.returncode == 0, "the restore")
            cluster.start_replicas(*cluster.ids, build=NEW)
            cluster.wait_until_ready()
            sell_seat(creates_event=not restores_backup)

        def check_stop(name, build, expected_text):
            volume, data_directory = cluster.get_volume(victim), cluster.get_data_directory(victim)
            cluster.kill_replicas(victim)
            data_directory.rename(volume / "current")
            (volume / name).mkdir(exist_ok=True)
            (volume / name).rename(data_directory)
            cluster.start_replicas(victim, build=build)
            poll_until(lambda: not cluster.is_running(victim), 30)
            last_line = cluster.read_process_log(victim).splitlines()[-1]
            log_step(name, last_line)
            if cluster.is_running(victim) or expected_text not in last_line:
                failures.append(f"the replica on directory {name} did not stop with '{expected_text}'")
            cluster.kill_replicas(victim)
            data_directory.rename(volume / name)
            (volume / ("empty" if name == "empty" else "current")).rename(data_directory)
            shutil.rmtree(volume / "current", ignore_errors=True)
            cluster.start_replicas(victim, build=NEW)
            cluster.wait_until_ready()
            sell_seat()

        sell_seat(creates_event=True)
        start_formation("released")
        check_stop("released", NEW, "another formation")
        check_stop("empty", OLD, "too old")
        require_condition(cluster.run_cli("backup", backup, "--endpoints", cluster.get_endpoints()).returncode == 0, "the backup")
        start_formation("original", restores_backup=True)
        start_formation("first-restore", restores_backup=True)
        check_stop("first-restore", NEW, "another formation")
        return "; ".join(failures)


run_scenario(run_test)
