#!/usr/bin/env python3
"""LOSS-52: on ramfs, which has no birth times, the offline commands miss a rollback. Needs `unshare -m`.

--control: no rollback, so both commands must exit with 0.
"""
from serve_cluster import *

if "IN_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_MOUNT_NAMESPACE": "1"})


def run_test():
    with ServeCluster(3, settings={"controller": False}) as cluster:
        directory = cluster.get_data_directory("tokyo-1")
        cluster.kill_replicas("tokyo-1")
        subprocess.run(["mount", "-t", "ramfs", "ramfs", directory], check=True)
        cluster.start_replicas("tokyo-1")
        cluster.wait_until_ready()
        client = Client(cluster, "tokyo-1")
        client.create_event()
        cluster.kill_replicas("tokyo-1")
        contents = {path: path.read_bytes() for path in directory.iterdir()}
        cluster.start_replicas("tokyo-1")
        cluster.wait_until_ready()
        require_condition(client.order_seat(1, "ada")["outcome"] == "ok", "the order failed")
        time.sleep(1)
        cluster.kill_replicas(*cluster.ids)
        if not IS_CONTROL:
            for path in set(directory.iterdir()) - set(contents):
                path.unlink()
            for path, content in contents.items():  # A rollback keeps the inode of identity.
                path.write_bytes(content)
        results = [cluster.run_cli("log", "--data-directory", directory, "--limit", 1),
                   cluster.run_cli("backup", cluster.root / "backup", "--data-directory", directory)]
        subprocess.run(["umount", directory], check=True)
        exit_codes = [result.returncode for result in results]
        log_step(exit_codes, results[1].stderr)
        return exit_codes != [0 if IS_CONTROL else 1] * 2 and f"log and backup exit with {exit_codes}"


run_scenario(run_test)
