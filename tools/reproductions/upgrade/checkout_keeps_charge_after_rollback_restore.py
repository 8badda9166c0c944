#!/usr/bin/env python3
"""J8: after the documented rollback by restore, a rerun of this build's checkout keeps the charge of a lost order.

docs/upgrades.md: back up, upgrade, sell, and restore that backup with e15b2a44, which never reports `lost_after`.
--control restores with this build. --forward upgrades the restored cluster again before the rerun.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(3, OLD) as cluster:
        first = cluster.ids[0]
        Client(cluster, first).create_event()
        backup = cluster.root / "before-upgrade.backup"
        require_condition(cluster.run_cli("backup", backup, "--endpoints", cluster.get_endpoints(), build=OLD).returncode == 0, "backup")
        for replica in cluster.ids:
            cluster.restart_replica(replica, NEW)
        command = Path(f"/proc/{cluster.pids[first]}/cmdline").read_text().split("\0")
        java, class_path = command[0], f"{command[command.index('-cp') + 1]}:{cluster.root}/classes"
        subprocess.run([java + "c", "-proc:none", "-cp", class_path, "-d", cluster.root / "classes",
                        *Path("examples/checkout/src/main").rglob("*.java")], check=True)

        def run_checkout():
            result = subprocess.run([java, "-XX:TieredStopAtLevel=1", "-cp", class_path, "io.sunlog.examples.checkout.CheckoutMain",
                                     cluster.get_endpoints(), cluster.root / "shop", "c1", "gig", "ada", "2", "visa"],
                                    capture_output=True, text=True)
            log_step(result.returncode, result.stdout.splitlines())
            return result.stdout

        require_condition("purchase o" in run_checkout(), "the first checkout has no order")
        cluster.wipe_replicas(*cluster.ids)
        cluster.cluster_id, build = "restored", NEW if IS_CONTROL else OLD
        cluster.write_configurations()
        require_condition(cluster.run_cli("restore", backup, "--config", cluster.get_configuration_path(first), build=build).returncode == 0, "restore")
        cluster.start_replicas(*cluster.ids, build=build)
        cluster.wait_until_ready()
        for replica in cluster.ids if "--forward" in sys.argv else ():
            cluster.restart_replica(replica, NEW)
        output = run_checkout()
        require_condition("purchase " in output, "the rerun failed")
        require_condition(not cluster.read_with_retries(first, "/v1/events/gig/orders").get("orders"), "the order exists")
        return "refund completed" not in output and "the last restore lost the order, and the rerun kept its charge: " + output.splitlines()[-1]


run_scenario(run_test)
