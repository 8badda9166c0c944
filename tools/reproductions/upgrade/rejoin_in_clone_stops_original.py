#!/usr/bin/env python3
"""B4, A1: a rejoin in a clone of a cluster makes the original's intact directory a copy.

The clone runs on copies of the data directories, with other paths and ports and the same runtime directory.
One of its disks is replaced, and it is deleted. Later the original's leader restarts while two replicas are down.
--control: no disk of the clone is replaced.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(9, settings={"controller": False}, heap="256m") as cluster:
        victim = cluster.ids[0]
        cluster.move_leader(victim)
        client = Client(cluster, victim)
        client.create_event()
        time.sleep(3)

        class ClonedCluster(ServeCluster):
            def write_configurations(self, *replicas):
                super().write_configurations(*replicas)
                for replica in self.ids:
                    subprocess.run(["cp", "-a", cluster.get_data_directory(replica), self.get_data_directory(replica)], check=True)

        os.environ["BASE_PORT"] = str(int(os.environ["BASE_PORT"]) + 50)
        clone = ClonedCluster(9, settings=cluster.settings, heap="256m")
        clone.environment = cluster.environment
        with clone:
            if not IS_CONTROL:
                clone.wipe_replicas(victim)
                clone.start_replicas(victim)
                clone.wait_until_ready()
            time.sleep(2)
        log_step("the clone is deleted")
        cluster.move_leader(victim)
        cluster.kill_replicas(*cluster.ids[7:])
        require_condition(client.order_seat(1, "ada")["outcome"] == "ok", "a sale with 7 replicas")
        cluster.kill_replicas(victim)
        cluster.start_replicas(victim)
        wait_until(lambda: "term" in cluster.get_status(victim), 90, "the start", 0.3)
        log_step("restarted")
        leader = poll_until(lambda: cluster.find_leader(cluster.ids[:7]), 30, 0.5)
        log_step(leader, cluster.get_status(victim).get("diagnosis"), cluster.find_log_lines(victim, "DISK_COPY_DETECTED"))
        return not leader and "7 connected replicas with intact directories have no leader for 30 s"


run_scenario(run_test)
