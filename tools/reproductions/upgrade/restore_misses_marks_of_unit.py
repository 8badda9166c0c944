#!/usr/bin/env python3
"""U5, WRONG-4: `sunlog restore` from a shell does not read the marks of a replica that has SUNLOG_RUNTIME_DIRECTORY, as in the unit.

--control: the command has the variable too. Only one replica's view of the wall clock changes (LD_PRELOAD).
The script runs in a mount namespace of its own, with an empty /run.
"""
import re

from recovery_harness import *

UNIT_DIRECTORY = "/run/sunlog"


class UnitCluster(MixedCluster):
    def get_environment(self):
        return {**self.environment, "SUNLOG_RUNTIME_DIRECTORY": UNIT_DIRECTORY}


def run_test():
    with UnitCluster(["controller=false"], topology=THREE_REPLICAS, initial_build=NEW) as cluster:
        Client(cluster, "tokyo-1").create_event()
        require_condition(write_backup(cluster, "tokyo-1", "early.backup").returncode == 0, "the backup failed")
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        cluster.set_wall_clock_offset("tokyo-1", 600)
        recover_cluster(cluster, "tokyo-1")
        lost_index = Client(cluster, "tokyo-1").order_seat(7, "ada")["index"]
        require_condition(lost_index / 1e6 > time.time() + 300, "the clock offset had no effect")
        cluster.wipe_replicas(*cluster.ids)
        cluster.set_wall_clock_offset("tokyo-1", 0)
        cluster.update_configuration("tokyo-1", cluster_id="second")
        environment = {name: value for name, value in os.environ.items() if name != "SUNLOG_RUNTIME_DIRECTORY"}
        if IS_CONTROL:
            environment["SUNLOG_RUNTIME_DIRECTORY"] = UNIT_DIRECTORY
        result = subprocess.run(["./sunlog", "restore", cluster.root / "early.backup", "--config", cluster.get_configuration_path("tokyo-1")],
                                env=environment, capture_output=True, text=True)
        require_condition(result.returncode == 0, result.stderr)
        index = int(re.search(r"continues at index (\d+)", result.stdout)[1])
        log_step("the lost index and the new one:", lost_index, index, "stderr:", result.stderr)
        return index <= lost_index and f"the new log starts at {index}, before the lost index {lost_index}"


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
os.mkdir(UNIT_DIRECTORY, 0o700)
run_scenario(run_test)
