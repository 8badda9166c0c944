#!/usr/bin/env python3
"""U6, U7: restarts in a clone make the original's intact survivors copies, so a later recovery discards an acknowledged sale.

The clone runs on copies of the directories, with other paths and ports. It has a rolling restart while one replica is down,
and is deleted. Then all replicas of the original crash, and three disks are lost; one holder of the sale survives.
--control: the clone has its own runtime directory.
"""
from serve_cluster import *
from link_proxy import LinkProxies

BUILD = OLD if "--released" in sys.argv else NEW


class ProxiedCluster(ServeCluster):
    def write_configurations(self, *replicas):
        super().write_configurations(*replicas)
        self.links = LinkProxies(self)


def run_test():
    with ProxiedCluster(9, build=BUILD, settings={"controller": False, "replication_quorum": 3}, heap="256m") as cluster:
        leader, lost_holder, holder, lost_follower, *others = cluster.ids
        cluster.move_leader(leader)
        client = Client(cluster, leader)
        client.create_event()
        time.sleep(3)

        class ClonedCluster(ServeCluster):
            def write_configurations(self, *replicas):
                super().write_configurations(*replicas)
                for replica in self.ids:
                    subprocess.run(["cp", "-a", cluster.get_data_directory(replica), self.get_data_directory(replica)], check=True)

        os.environ["BASE_PORT"] = str(int(os.environ["BASE_PORT"]) + 50)
        clone = ClonedCluster(9, build=BUILD, settings=cluster.settings, heap="256m")
        if not IS_CONTROL:
            clone.environment = cluster.environment
        with clone:
            clone.move_leader(leader)
            clone.kill_replicas(lost_holder)
            for replica in (holder, *others):
                clone.restart_replica(replica)
            log_step("rejoins in the clone:", [len(clone.find_log_lines(replica, '"REJOINED"')) for replica in clone.ids])
        cluster.move_leader(leader)
        time.sleep(3)
        term = cluster.get_status(leader)["term"]
        # The messages that are withheld here are in flight at the crash, for about 100 ms.
        cluster.links.set_release_time([leader, lost_holder, holder], [lost_follower, *others], time.monotonic())
        cluster.links.set_release_time([holder], [leader], time.monotonic())

        def release_acknowledgement():
            cluster.links.set_release_time([leader, lost_holder], [holder], time.monotonic())
            cluster.links.set_release_time([holder], [leader], float("inf"))
        threading.Timer(0.08, release_acknowledgement).start()
        sale = client.order_seat(7, "ada")
        cluster.send_signal(signal.SIGSTOP, *cluster.ids)
        cluster.kill_replicas(*cluster.ids)
        require_condition(sale["outcome"] == "ok", f"the sale: {sale}")
        log_step("term", term, sale)
        cluster.wipe_replicas(leader, lost_holder, lost_follower)
        cluster.links.release_times.clear()
        cluster.start_replicas(*cluster.ids)
        wait_until(lambda: all("term" in cluster.get_status(replica) for replica in cluster.ids), 90, "the starts", 0.3)
        time.sleep(10)
        for replica in cluster.ids:
            status = cluster.get_status(replica)
            log_step(replica, [status.get(key) for key in ("role", "term", "last_index", "commit_index")])
        require_condition(cluster.get_status(holder)["last_index"] >= sale["index"], "the holder lacks the sale")
        for options in ([], ["--confirm", "--timeout", 40]):
            result = cluster.run_cli("recover", *options, "--endpoints", cluster.get_endpoints(holder), build=BUILD)
            log_step(result.stdout, result.stderr)
        require_condition(result.returncode == 0, "the recovery")
        cluster.wait_until_ready()
        resale = Client(cluster, holder).order_seat(7, "eve")
        log_step(resale)
        return resale["outcome"] == "ok" and f"seat 7 was sold as {sale['order_id']} and as {resale['order_id']}"


run_scenario(run_test)
