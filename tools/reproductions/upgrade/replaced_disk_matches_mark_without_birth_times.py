#!/usr/bin/env python3
"""U3, C6: the offline tools report a rollback of a healthy directory, if its disk replaced one without birth times.

Both are new ext4 volumes at the data path, so identity has the same inode. Needs `unshare -m` and loop devices.
--control: the first volume has birth times too. SECOND_INODE_BYTES=128: neither has. Run from a checkout, with BASE_PORT set.
"""
import os, sys

from serve_cluster import *

if "IN_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_MOUNT_NAMESPACE": "1"})


def run_test():
    with ServeCluster(3, settings={"leader": "tokyo-1"}) as cluster:
        directory = cluster.get_data_directory("seoul-1")

        def start_on_new_volume(name, inode_bytes):
            subprocess.run(["mkfs.ext4", "-q", "-I", str(inode_bytes), cluster.root / name, "600M"], check=True, capture_output=True)
            subprocess.run(["mount", "-o", "loop", cluster.root / name, directory], check=True)
            cluster.start_replicas("seoul-1")
            cluster.wait_until_ready()
            log_step(name, "has identity at inode", (directory / "identity").stat().st_ino)

        client = Client(cluster, "tokyo-1")
        client.create_event()
        cluster.kill_replicas("seoul-1")
        start_on_new_volume("first.img", 256 if IS_CONTROL else 128)
        append_padding(cluster, "tokyo-1", 80, 4)
        cluster.kill_replicas("seoul-1", signal_number=signal.SIGTERM)
        subprocess.run(["umount", directory], check=True)
        start_on_new_volume("second.img", int(os.environ.get("SECOND_INODE_BYTES", 256)))
        client.order_seat(1, "ada")
        time.sleep(10)
        cluster.restart_replica("seoul-1")
        log_step("damage that the starts found:", cluster.find_log_lines("seoul-1", "DAMAGE"))
        cluster.kill_replicas(*cluster.ids, signal_number=signal.SIGTERM)
        results = [cluster.run_cli("log", "--data-directory", directory, "--limit", 1),
                   cluster.run_cli("backup", cluster.root / "backup", "--config", cluster.get_configuration_path("seoul-1"))]
        subprocess.run(["umount", directory], check=True)
        exit_codes = [result.returncode for result in results]
        log_step(exit_codes, results[1].stdout, results[1].stderr)
        return any(exit_codes) and f"log and backup of a healthy directory exit with {exit_codes}"


run_scenario(run_test)
