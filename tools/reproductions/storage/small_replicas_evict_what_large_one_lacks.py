#!/usr/bin/env python3
"""Two replicas with a log_retention of 16 MiB evict records while the one with 1 GiB is paused.

--control: it is not paused.
"""
from harness import *

LARGE_REPLICA = "seoul-1"


def measure_feed_mib(cluster, replica):
    return sum(path.stat().st_size for path in cluster.get_data_directory(replica).glob("feed-*")) >> 20


def find_violation(cluster, replica):
    page = cluster.read_with_retries(replica, "/v1/log?limit=1")
    if "truncated_before" in page:
        return f"{replica} starts its feed at {page['truncated_before']}"
    backup = cluster.run_cli("backup", cluster.root / f"{replica}.backup", "--endpoints", f"127.0.0.1:{cluster.ports[replica] - 1}")
    return backup.returncode != 0 and backup.stderr.strip()


def run_test():
    with Cluster(["controller=false", "log_retention=16MiB"], topology=THREE_REPLICAS) as cluster:
        cluster.kill_replicas(LARGE_REPLICA, signal_number=signal.SIGTERM)
        path = cluster.directory / "config" / f"{LARGE_REPLICA}.json"
        path.write_text(path.read_text().replace("16MiB", "1GiB"))
        cluster.start_replicas(LARGE_REPLICA)
        cluster.wait_until_ready()
        cluster.move_leader("tokyo-1")
        Client(cluster, LARGE_REPLICA).create_event()
        time.sleep(2)
        paused = [] if IS_CONTROL else [LARGE_REPLICA]
        cluster.send_signal(signal.SIGSTOP, *paused)
        append_padding(cluster, "tokyo-1", 301)
        log_step("feed of tokyo-1 after the writes, in MiB:", measure_feed_mib(cluster, "tokyo-1"))
        cluster.send_signal(signal.SIGCONT, *paused)
        cluster.wait_until_ready()
        require_condition(IS_CONTROL or cluster.find_log_lines(LARGE_REPLICA, "SNAPSHOT_INSTALLED"), "no snapshot was installed")
        if not poll_until(lambda: all(measure_feed_mib(cluster, replica) <= 18 for replica in ("tokyo-1", "tokyo-2")), 120):
            return "a small feed stays above its limit"
        log_step("feeds in MiB:", {replica: measure_feed_mib(cluster, replica) for replica in cluster.ids})
        return [violation for replica in cluster.ids if (violation := find_violation(cluster, replica))]


run_scenario(run_test)
