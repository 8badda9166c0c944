#!/usr/bin/env python3
"""U5, U7: a recovery from an old copy, under a wall clock that is behind an earlier recovery's, starts before the lost ids.

--restore: a restore follows instead. --reboot: the marks are deleted, which shows the known issue. --control: no clock is wrong.
--winner-reboot: only the marks of the recovery's leader are deleted.
Only the replicas' view of the wall clock changes (LD_PRELOAD).
"""
import re

from recovery_harness import *


def run_test():
    with MixedCluster(["controller=false"], topology=THREE_REPLICAS, initial_build=BUILD) as cluster:
        Client(cluster, "tokyo-1").create_event()
        require_condition(write_backup(cluster, "tokyo-1", "early.backup").returncode == 0, "the backup failed")
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        shutil.copytree(cluster.get_data_directory("tokyo-1"), cluster.root / "copy")
        cluster.set_wall_clock_offset("tokyo-1", 0 if IS_CONTROL else 600)
        recover_cluster(cluster, "tokyo-1")
        lost_index = Client(cluster, "tokyo-1").order_seat(7, "ada")["index"]
        require_condition(IS_CONTROL or lost_index / 1e6 > time.time() + 300, "the clock offset had no effect")
        cluster.kill_replicas(*cluster.ids)
        cluster.set_wall_clock_offset("tokyo-1", 0)
        cluster.wipe_replicas("tokyo-1")
        for mark in cluster.root.glob("sunlog-*/mark-*") if "--reboot" in sys.argv else ():
            mark.unlink()
        if "--winner-reboot" in sys.argv:
            data_path = bytes(cluster.get_data_directory("tokyo-1"))
            winner_marks = [mark for mark in cluster.root.glob("sunlog-*/*mark-*") if mark.read_bytes().rstrip(b"/").endswith(data_path)]
            require_condition(winner_marks, "tokyo-1 has no mark")
            for mark in winner_marks:
                mark.unlink()
        if "--restore" in sys.argv:
            cluster.update_configuration("tokyo-1", cluster_id="second")
            result = cluster.run_cli("restore", cluster.root / "early.backup", "--config", cluster.get_configuration_path("tokyo-1"))
            require_condition(result.returncode == 0, result.stderr)
            index = int(re.search(r"continues at index (\d+)", result.stdout)[1])
        else:
            shutil.copytree(cluster.root / "copy", cluster.get_data_directory("tokyo-1"))
            recover_cluster(cluster, "tokyo-1")
            index = Client(cluster, "tokyo-1").order_seat(7, "bob")["index"]
        log_step("the lost index and the new one:", lost_index, index)
        return index <= lost_index and f"the new log is at index {index}, and will reissue the lost index {lost_index}"


run_scenario(run_test)
