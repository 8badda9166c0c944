#!/usr/bin/env python3
"""A replica that was down for longer than the retention starts a read without `from` before its expired gap.

--restart-peers: the others restart before it returns. --control: it stays up.
"""
from harness import *


def find_violation(cluster, replica):
    page = cluster.read_with_retries(replica, "/v1/log?limit=50")
    log_step(replica, "truncated_before:", page.get("truncated_before"))
    if "truncated_before" not in page:
        next_page = cluster.read_with_retries(replica, f"/v1/log?limit=1&from={page['next_index']}")
        return f"{replica} reports no truncation, and its second page is {next_page.get('reason')}"
    if cluster.read_with_retries(replica, "/v1/log?event=gig").get("reason") != "log_compacted":
        return f"{replica} serves the start of an event's incomplete history"
    backup = cluster.run_cli("backup", cluster.root / f"{replica}.backup", "--endpoints", f"127.0.0.1:{cluster.ports[replica] - 1}")
    if cluster.read_with_retries(replica, "/v1/log?from=1").get("reason") != "log_compacted":
        return f"{replica} serves an index below the retention index"
    return backup.returncode != 0 and backup.stderr.strip()


def run_test():
    with Cluster(["controller=false", "log_retention=16MiB"], topology=THREE_REPLICAS) as cluster:
        cluster.move_leader("tokyo-1")
        Client(cluster, "seoul-1").create_event()
        time.sleep(2)
        stopped = [] if IS_CONTROL else ["seoul-1"]
        cluster.kill_replicas(*stopped)
        append_padding(cluster, "tokyo-1", 301)
        if "--restart-peers" in sys.argv:
            time.sleep(2)
            cluster.kill_replicas("tokyo-1", "tokyo-2")
            cluster.start_replicas("tokyo-1", "tokyo-2")
            cluster.wait_until_ready(["tokyo-1", "tokyo-2"])
        cluster.start_replicas(*stopped)
        cluster.wait_until_ready()
        require_condition(IS_CONTROL or cluster.find_log_lines("seoul-1", "SNAPSHOT_INSTALLED"), "seoul-1 installed no snapshot")
        time.sleep(8)
        return [violation for replica in cluster.ids if (violation := find_violation(cluster, replica))]


run_scenario(run_test)
