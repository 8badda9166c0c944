#!/usr/bin/env python3
"""After a restore (or --recover), a restart with a longer log_retention makes the lost index range a gap while a replica is down.

--control: the restart keeps log_retention.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(int(os.environ.get("REPLICA_COUNT", 3)), settings={"controller": False, "log_retention": "10s"}) as cluster:
        first = cluster.ids[0]
        client = Client(cluster, first)
        client.create_event()
        backup = cluster.root / "sale.backup"
        if "--recover" in sys.argv:
            lost_index = client.order_seat(1, "ada")["index"] + 50
            time.sleep(1.5)
            cluster.wipe_replicas(*cluster.ids[1:])
            cluster.start_replicas(*cluster.ids[1:])
            wait_until(lambda: cluster.run_cli("recover", "--confirm", "--endpoints", cluster.get_endpoints(first)).returncode == 0, 90, "recovery", 1)
        else:
            require_condition(cluster.run_cli("backup", backup, "--endpoints", cluster.get_endpoints()).returncode == 0, "backup")
            lost_index = client.order_seat(1, "ada")["index"]
            cluster.wipe_replicas(*cluster.ids)
            cluster.cluster_id = "second"
            cluster.write_configurations()
            require_condition(cluster.run_cli("restore", backup, "--config", cluster.get_configuration_path(first)).returncode == 0, "restore")
            cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        client = Client(cluster, first)
        time.sleep(12)
        client.order_seat(2, "bob")
        time.sleep(2)

        def read_pages():
            pages = {query: cluster.send_get(first, "/v1/log?limit=1" + query) for query in ("", "&from=1", f"&from={lost_index}")}
            log_step(cluster.get_status(first)["feed"], *[f"\n  {query}: {str(page)[:330]}" for query, page in pages.items()])
            return {query: (page["outcome"], page.get("reason")) for query, page in pages.items()}

        cluster.kill_replicas(cluster.ids[-1], signal_number=signal.SIGTERM)
        expected = read_pages()
        log_step(sorted(os.listdir(cluster.get_data_directory(first))))
        cluster.kill_replicas(*cluster.ids)
        if not IS_CONTROL:
            cluster.settings["log_retention"] = "1h"
        cluster.write_configurations()
        cluster.start_replicas(*cluster.ids[:-1])
        cluster.wait_until_ready(cluster.ids[:-1])
        time.sleep(5)
        actual = read_pages()
        log_step(cluster.find_log_lines(first, "FEED_"))
        result = cluster.run_cli("backup", cluster.root / "second.backup", "--endpoints", cluster.get_endpoints(first))
        log_step("backup:", result.returncode, result.stdout, result.stderr)
        return (actual != expected or result.returncode != 0) and f"reads: {actual}; expected {expected}; backup exit code {result.returncode}"


run_scenario(run_test)
