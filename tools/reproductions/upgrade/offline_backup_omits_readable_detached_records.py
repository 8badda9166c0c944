#!/usr/bin/env python3
"""U3, C6: every copy of the oldest feed segment cannot be opened for about 40 s. The operator stops the cluster and repairs that.

The offline backup then exits with 0 and `damage none`, without the segment's intact records.
--control: the cluster stops 5 s after the fault. --online: no stop; measures the return of the records.
"""
import sys
from serve_cluster import *

if os.geteuid() == 0 and "WITHOUT_DAC_OVERRIDE" not in os.environ:  # File modes must apply to root too.
    os.execvpe("setpriv", ["setpriv", "--bounding-set=-dac_override,-dac_read_search", sys.executable, *sys.argv],
               {**os.environ, "WITHOUT_DAC_OVERRIDE": "1"})

def run_test():
    with ServeCluster(3) as cluster:
        client = Client(cluster, "tokyo-1")
        client.create_event()
        orders = [client.order_seat(seat, "ada")["order_id"] for seat in range(50)]
        append_padding(cluster, "tokyo-1", 75, 4)
        time.sleep(2)
        for replica in cluster.ids:
            min(cluster.get_data_directory(replica).glob("feed-0*")).chmod(0)
        def read_reasons():
            return [cluster.send_get(replica, "/v1/log?from=1&limit=1").get("reason", "ok") for replica in cluster.ids]
        log_step(read_reasons())
        if IS_CONTROL:
            time.sleep(5)
        else:
            wait_until(lambda: set(read_reasons()) == {"log_compacted"}, 150, "log_compacted", 1)
        log_step(read_reasons())
        if "--online" not in sys.argv:
            cluster.kill_replicas(*cluster.ids, signal_number=signal.SIGTERM)
        for replica in cluster.ids:
            for path in cluster.get_data_directory(replica).glob("*feed-*"):
                path.chmod(0o600)
        if "--online" in sys.argv:
            returned = poll_until(lambda: set(read_reasons()) == {"ok"}, 90, 1)
            log_step(read_reasons())
            return not returned and "the records did not return"
        directory, backup = cluster.get_data_directory("tokyo-1"), cluster.root / "backup"
        report = cluster.run_cli("log", "--data-directory", directory, "--limit", 1)
        result = cluster.run_cli("backup", backup, "--config", cluster.get_configuration_path("tokyo-1"))
        listing = cluster.run_cli("log", "--backup", backup, "--json", "--limit", 70).stdout
        order_count = sum(f'"{order}"' in listing for order in orders)
        log_step([path.name for path in directory.glob("*feed-*")], report.returncode, report.stdout.splitlines()[5:7], result.returncode, result.stdout, result.stderr, order_count)
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        poll_until(lambda: set(read_reasons()) == {"ok"}, 20, 1)
        log_step("after a restart:", read_reasons())
        return result.returncode == 0 and order_count < 50 and f"the backup exits with 0, with {order_count} of 50 orders' records"
run_scenario(run_test)
