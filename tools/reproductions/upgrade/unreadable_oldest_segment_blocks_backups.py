#!/usr/bin/env python3
"""F6, U1, M4: one replica's oldest feed segment is unreadable (EIO), and its peers' retention has passed its first records.

The replica advertises them as stored. Its backups and reads without `from` fail, and a replaced disk never completes.
--control: the segment is deleted instead.
"""
from fault_cluster import *


def run_test():
    with FaultCluster(3, settings={"log_retention": "64MiB"}) as cluster:
        def get_feeds():
            return {replica: cluster.get_status(replica)["feed"] for replica in cluster.ids}

        # A catch-up by snapshot gives a replica other segment boundaries than its peers have.
        cluster.kill_replicas("seoul-1")
        append_padding(cluster, "tokyo-1", 100, 4)
        for _ in range(12):
            if not cluster.is_running("seoul-1"):
                cluster.start_replicas("seoul-1")
                cluster.wait_until_ready()
                append_padding(cluster, "tokyo-1", 70, 4)
            append_padding(cluster, "tokyo-1", 1, 4)
            time.sleep(0.5)
            first_indexes = {replica: feed["first_index"] for replica, feed in get_feeds().items()}
            victim, peer, other = sorted(first_indexes, key=first_indexes.get)
            if first_indexes[victim] < first_indexes[peer]:
                break
        require_condition(first_indexes[victim] < first_indexes[peer], f"equal first indexes: {first_indexes}")
        log_step(first_indexes)
        segment = min(cluster.get_data_directory(victim).glob("feed-0*"))
        if IS_CONTROL:
            segment.unlink()
        else:
            cluster.set_unreadable_sector(victim, segment, -1)
            cluster.set_disk_fault(victim, FAIL_SECTOR, READ, "feed")
        cluster.send_get(victim, "/v1/log?limit=1")
        time.sleep(int(os.environ.get("WAIT_S", 45)))
        page = cluster.send_get(victim, "/v1/log?limit=1")
        result = cluster.run_cli("backup", cluster.root / "a.backup", "--endpoints", cluster.get_endpoints(victim))
        log_step(page["outcome"], page.get("message"), "| backup:", result.returncode, result.stderr.strip(), (cluster.root / "a.backup").exists())
        log_step(cluster.get_status(victim)["diagnosis"]["state"], get_feeds()[victim])
        cluster.wipe_replicas(peer)
        cluster.start_replicas(peer)
        poll_until(lambda: cluster.get_status(peer).get("ready") and cluster.get_status(peer)["feed"]["complete_copies"] == 3, 30, 1)
        print(cluster.run_cli("status", "--endpoints", cluster.get_endpoints()).stdout)
        log_step("replaced disk:", str(cluster.send_get(peer, "/v1/log?limit=1"))[:150])
        return (page["outcome"] != "ok" or result.returncode) and "reads without from and backups fail, and the status reports complete copies"


run_scenario(run_test)
