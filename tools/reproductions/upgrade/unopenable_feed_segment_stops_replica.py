#!/usr/bin/env python3
"""docs/storage.md#failures: an unreadable feed segment must become a gap, and the replica must keep voting.

One old segment gets mode 000, so open() fails, as it does with EIO for an unreadable inode. --control: no chmod.
"""
from serve_cluster import *

if os.geteuid() == 0 and "WITHOUT_DAC_OVERRIDE" not in os.environ:  # File modes must apply to root too.
    os.execvpe("setpriv", ["setpriv", "--bounding-set=-dac_override,-dac_read_search", sys.executable, *sys.argv],
               {**os.environ, "WITHOUT_DAC_OVERRIDE": "1"})


def run_test():
    with ServeCluster(3) as cluster:
        append_padding(cluster, "tokyo-1", 50, 4)
        segment = min(cluster.get_data_directory("seoul-1").glob("feed-0*"))
        if not IS_CONTROL:
            segment.chmod(0)
        for _ in range(3):
            page = cluster.send_get("seoul-1", "/v1/log?from=1&limit=1")
            status = cluster.get_status("seoul-1")
            log_step(page["outcome"], page.get("message"), status["diagnosis"]["state"], status["feed"])
            time.sleep(2)
        failure_count = 0
        for _ in range(2):
            cluster.kill_replicas("seoul-1", signal_number=signal.SIGTERM)
            cluster.start_replicas("seoul-1")
            if poll_until(lambda: not cluster.is_running("seoul-1"), 10):
                failure_count += 1
                log_step(cluster.read_process_log("seoul-1").splitlines()[-1])
        return (failure_count or page["outcome"] != "ok") and f"the feed read is {page['outcome']}, and {failure_count} of 2 starts failed"


run_scenario(run_test)
