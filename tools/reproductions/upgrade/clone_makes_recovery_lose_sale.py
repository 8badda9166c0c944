#!/usr/bin/env python3
"""LOSS-51: a clone that shares the runtime directory flags the original's replicas. Their recovery must keep every sale.

--control: the clone has its own runtime directory, so the original needs no recovery.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(3) as cluster:
        replica = cluster.ids[0]
        client = Client(cluster, replica)
        client.create_event()
        sale = client.order_seat(7, "ada")
        require_condition(sale["outcome"] == "ok", f"the sale: {sale}")
        cluster.kill_replicas(*cluster.ids)

        class ClonedCluster(ServeCluster):
            def write_configurations(self, *replicas):
                super().write_configurations(*replicas)
                for each in self.ids:
                    shutil.copytree(cluster.get_data_directory(each), self.get_data_directory(each))

        clone = ClonedCluster(3)
        if not IS_CONTROL:
            clone.environment = cluster.environment
        with clone:
            require_condition(Client(clone, replica).order_seat(8, "bob")["outcome"] == "ok", "the clone's sale")
        cluster.start_replicas(*cluster.ids)
        if not IS_CONTROL:
            wait_until(lambda: all(cluster.find_log_lines(each, "this replica had reached index") for each in cluster.ids), 90, "the flags", 0.3)
            time.sleep(5)
            result = cluster.run_cli("recover", "--confirm", "--timeout", 40, "--endpoints", cluster.get_endpoints())
            log_step(result.stdout, result.stderr)
            require_condition(result.returncode == 0, "the recovery")
        cluster.wait_until_ready()
        resale = Client(cluster, replica).order_seat(7, "eve")
        log_step(resale)
        return resale.get("reason") != "seat_unavailable" and f"seat 7 was sold as {sale['order_id']}, and then: {resale}"


run_scenario(run_test)
