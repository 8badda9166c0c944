#!/usr/bin/env python3
"""OTHER-37 again: after a change whose ticket took 300 ms, e15b2a44 calls the data directory and a backup of format 2 malformed.

--control: ticket_delay_ms is 0.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(settings={"controller": False}) as cluster:
        gateway = cluster.ids[0]
        wait_until(lambda: cluster.get_status(gateway).get("cluster_version", {}).get("protocol") == 3, 30, "protocol 3")
        client = Client(cluster, gateway)
        client.create_event()
        client.order_seat(1, "ada")
        change = {"read_strategy": "quorum"}
        start_time = time.monotonic()
        ticket = cluster.read_with_retries(gateway, "/v1/admin/policy", {**change, "prepare": True})["ticket"]
        time.sleep(0 if IS_CONTROL else 0.3)  # The reply's transit to a distant operator.
        delay_ms = 0 if IS_CONTROL else int((time.monotonic() - start_time) * 1000)
        response = cluster.read_with_retries(gateway, "/v1/admin/policy", {**change, "ticket": ticket, "ticket_delay_ms": delay_ms})
        require_condition(response["outcome"] == "ok", str(response))
        backup = cluster.root / "sale.backup"
        require_condition(cluster.run_cli("backup", backup, "--endpoints", cluster.get_endpoints()).returncode == 0, "backup")
        log_step("backup format", struct.unpack(">i", backup.read_bytes()[4:8]))
        cluster.kill_replicas(*cluster.ids)
        cluster.start_replicas(gateway, build=OLD)
        wait_until(lambda: not cluster.is_running(gateway), 30, "the exit of e15b2a44")
        message = cluster.read_process_log(gateway).strip().splitlines()[-1]
        log_step("serve:", message)
        result = cluster.run_cli("log", "--backup", backup, build=OLD)
        log_step("log --backup:", result.returncode, result.stderr)
        return [text for text, failed in ((message, "malformed" in message), (result.stderr, result.returncode != 0)) if failed]


run_scenario(run_test)
