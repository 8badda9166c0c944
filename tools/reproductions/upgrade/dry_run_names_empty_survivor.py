#!/usr/bin/env python3
"""U6: the dry run of `recover` says that the best surviving log is an empty disk's, and that all writes are lost.

Three of five disks are lost. The gateway seoul-1 starts last, and the dry run is repeated until it answers.
--cut instead cuts the gateway from the two survivors, and runs `sunlog recover` once.
--control asks 5 s after the gateway's start, without a cut.
"""
from fault_harness import *

TOPOLOGY = "regions: {tokyo: 2, seoul: 1, frankfurt: 2}\nrtt_ms: {tokyo: {seoul: 30, frankfurt: 230}, seoul: {frankfurt: 240}}\n"


def run_test():
    with Cluster(topology=TOPOLOGY) as cluster:
        client = Client(cluster, "frankfurt-1")
        client.create_event()
        order_index = client.order_seat(7, "ada")["index"]
        time.sleep(3)
        cluster.wipe_replicas("seoul-1", "tokyo-2", "tokyo-1")
        cluster.start_replicas("tokyo-2", "tokyo-1")
        wait_until(lambda: all(cluster.get_status(item).get("role") for item in ("tokyo-2", "tokyo-1")), 60, "two starts")
        time.sleep(4)
        wrong_reports = []
        for _ in range(1 if "--cut" in sys.argv else 4):
            cluster.kill_replicas("seoul-1")
            cluster.start_replicas("seoul-1")
            if IS_CONTROL or "--cut" in sys.argv:
                wait_until(lambda: cluster.get_status("seoul-1").get("role"), 60, "the gateway's start")
                time.sleep(5)
            if "--cut" in sys.argv and not IS_CONTROL:
                cluster.inject_link_fault("cut", "seoul-1", "--peers", "frankfurt")
                time.sleep(4)
                report = json.loads(cluster.run_cli("recover", "--json", "--endpoints", f"127.0.0.1:{cluster.ports['seoul-1'] - 1}").stdout)
                log_step("confirmation during the cut:", cluster.send_post("seoul-1", "/v1/admin/recover", {"confirm": True}))
                time.sleep(6)
                cluster.inject_link_fault("heal")
            else:
                report = wait_until(lambda: (response := cluster.send_post("seoul-1", "/v1/admin/recover"))["outcome"] == "ok"
                                    and response, 60, "a dry run", 0.1)
            log_step(report)
            if report["outcome"] == "ok" and report["index"] < order_index:
                wrong_reports.append(report["text"])
        time.sleep(6)
        log_step(cluster.run_cli("recover", "--confirm", "--dir", cluster.directory).stdout.strip())
        cluster.wait_until_ready()
        log_step("seat 7 after the recovery:", cluster.read_with_retries("seoul-1", "/v1/events/gig/seats/7").get("state"))
        return wrong_reports and f"two intact disks have index {order_index}, but {len(wrong_reports)} dry runs said: {wrong_reports[0]}"


run_scenario(run_test)
