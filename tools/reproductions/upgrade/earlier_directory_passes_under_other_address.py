#!/usr/bin/env python3
"""LOSS-33: a directory from before a wipe counts as current if its path and its listen address both change.

--control: no wipe, so the directory must count as current.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(3) as cluster:
        leader, _, victim = cluster.ids
        cluster.move_leader(leader)
        Client(cluster, leader).create_event()
        time.sleep(2)
        cluster.kill_replicas(victim, signal_number=signal.SIGTERM)
        # A rename keeps the file ids, as a volume snapshot does.
        earlier_directory = cluster.get_data_directory(victim).rename(cluster.root / "earlier")
        if not IS_CONTROL:
            cluster.start_replicas(victim)
            cluster.wait_until_ready()
            time.sleep(5)
        cluster.kill_replicas(*cluster.ids)
        path = cluster.get_configuration_path(victim)
        configuration = json.loads(path.read_text())
        configuration["data_directory"] = str(earlier_directory)
        configuration["listen"]["peer"] = f"127.0.0.1:{cluster.peer_ports[victim] + 3}"
        path.write_text(json.dumps(configuration))
        cluster.start_replicas(victim)
        wait_until(lambda: "term" in cluster.get_status(victim), 90, "the start", 0.3)
        evidence = poll_until(lambda: cluster.find_log_lines(victim, "this replica had reached index"), 3, 0.3)
        log_step(evidence)
        if IS_CONTROL:
            return evidence and "the current directory counts as rolled back"
        return not evidence and "the directory from before the wipe counts as current"


run_scenario(run_test)
