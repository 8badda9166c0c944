#!/usr/bin/env python3
"""Checks that idle replicas rewrite formation-id after its damage, a wipe, a recovery and a restore."""
from recovery_harness import *


def run_test():
    violations = []
    with MixedCluster(["controller=false"], topology=THREE_REPLICAS, initial_build=NEW) as cluster:
        paths = [cluster.get_data_directory(replica) / "formation-id" for replica in cluster.ids]

        def verify_files(step):
            cluster.wait_until_ready()
            time.sleep(1.5)
            contents = {path.read_bytes().hex() if path.exists() else None for path in paths}
            log_step(step, contents)
            if None in contents or len(contents) > 1:
                violations.append(step)
        Client(cluster, "tokyo-1").create_event()
        write_backup(cluster, "tokyo-1", "full")
        verify_files("formation")
        cluster.kill_replicas(*cluster.ids)
        corrupt_byte(paths[0], 6)
        paths[1].write_bytes(b"")
        cluster.set_unreadable_sector("seoul-1", paths[2], 0)
        cluster.start_replicas(*cluster.ids)
        verify_files("damage")
        cluster.set_disk_fault("seoul-1", NONE)
        cluster.kill_replicas(*cluster.ids)
        recover_cluster(cluster, "tokyo-2")
        verify_files("recovery")
        cluster.wipe_replicas("seoul-1")
        cluster.start_replicas("seoul-1")
        verify_files("wipe")
        cluster.wipe_replicas(*cluster.ids)
        for replica in cluster.ids:
            cluster.update_configuration(replica, cluster_id="second")
        cluster.run_cli("restore", cluster.root / "full", "--config", cluster.get_configuration_path("tokyo-1"))
        cluster.start_replicas(*cluster.ids)
        verify_files("restore")
        cluster.kill_replicas(*cluster.ids)
        for path in list((cluster.directory / "data").glob("*/log-*")):
            path.unlink()
        cluster.start_replicas(*cluster.ids)
        wait_until(lambda: cluster.send_post("seoul-1", "/v1/admin/recover", {"confirm": True})["outcome"] == "ok", 60, "the recovery", 1)
        verify_files("recovery without log segments")
    return ", ".join(violations)


run_scenario(run_test)
