#!/usr/bin/env python3
"""docs/storage.md#failures: an unopenable feed segment must not stop the replica. Here it is the newest one. --control: no chmod."""
import sys
from serve_cluster import *

if os.geteuid() == 0 and "WITHOUT_DAC_OVERRIDE" not in os.environ:  # File modes must apply to root too.
    os.execvpe("setpriv", ["setpriv", "--bounding-set=-dac_override,-dac_read_search", sys.executable, *sys.argv],
               {**os.environ, "WITHOUT_DAC_OVERRIDE": "1"})

def run_test():
    with ServeCluster(3) as cluster:
        append_padding(cluster, "tokyo-1", 42, 4)
        time.sleep(1)
        if not IS_CONTROL:
            max(cluster.get_data_directory("seoul-1").glob("feed-0*")).chmod(0)
        append_padding(cluster, "tokyo-1", 2, 4)
        stopped = poll_until(lambda: not cluster.is_running("seoul-1"), 8)
        log_step(cluster.read_process_log("seoul-1").splitlines()[-1][:400])
        cluster.restart_replica("seoul-1")
        time.sleep(3)
        log_step("after a restart:", cluster.get_status("seoul-1").get("feed"))
        return stopped and "the replica stopped"
run_scenario(run_test)
