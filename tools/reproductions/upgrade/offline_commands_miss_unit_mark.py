#!/usr/bin/env python3
"""C6, U3 (da67636d): from a shell, the offline commands miss the unit's mark of a rolled-back directory.

CASE=moved: the directory is inspected at another path. CASE=earlier: an earlier cluster ran by hand at that path, to a higher index.
CASE=plain and --control: neither. The script has a mount namespace of its own, with an empty /run and /dev/shm.
"""
from serve_cluster import *

CASE = "plain" if IS_CONTROL else os.environ.get("CASE", "earlier")


def run_test():
    shell_environment = {name: value for name, value in os.environ.items() if name != "SUNLOG_RUNTIME_DIRECTORY"}
    unit_environment = {**shell_environment, "SUNLOG_RUNTIME_DIRECTORY": "/run/sunlog"}
    cluster = ServeCluster(3, settings={"controller": False})
    cluster.environment = shell_environment if CASE == "earlier" else unit_environment
    with cluster:
        if CASE == "earlier":
            client = Client(cluster, "tokyo-1")
            for _ in range(100):
                client.append_record(10)
            cluster.wipe_replicas(*cluster.ids)
            cluster.environment, cluster.cluster_id = unit_environment, "second"
            cluster.write_configurations()
            cluster.start_replicas(*cluster.ids)
            cluster.wait_until_ready()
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
        for path in directory.iterdir():  # A rollback keeps the inode of identity.
            if path.name not in contents:
                path.unlink()
        for name, content in contents.items():
            (directory / name).write_bytes(content)
        if CASE == "moved":
            directory = directory.rename(cluster.root / "mnt")
        exit_codes = {}
        for name, cluster.environment in (("unit", unit_environment), ("shell", shell_environment)):
            results = [cluster.run_cli("log", "--data-directory", directory, "--limit", 1),
                       cluster.run_cli("backup", cluster.root / f"{name}.backup", "--data-directory", directory)]
            exit_codes[name] = [result.returncode for result in results]
            log_step(name, exit_codes[name], [line for line in results[0].stdout.splitlines() if "damage" in line], results[1].stdout, results[1].stderr)
        require_condition(exit_codes["unit"] == [1, 1], "the mark does not show the rollback")
        return exit_codes["shell"] != [1, 1] and f"log and backup exit with {exit_codes['shell']} for a directory that has lost 10 orders"


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])
for mount_point in ("/run", "/dev/shm"):
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount_point], check=True)
os.mkdir("/run/sunlog", 0o700)
run_scenario(run_test)
