#!/usr/bin/env python3
"""An offline backup runs out of heap on the replica's own machine, with an inventory within its budget.

-XX:MaxRAM stands for a container of MEMORY_MIB, in which the replica has the documented heap.
--control: the command gets the replica's heap.
"""

import os

from harness import (IS_CONTROL, fill_inventory, log_step, require_condition, run_scenario, run_sunlog,
                     start_cluster)

MEMORY_MIB = int(os.environ.get("MEMORY_MIB", "1792"))
HEAP_MIB = min(1536, MEMORY_MIB - 304)


def write_backup(directory, cleanup):
    os.environ["SUNLOG_REPLICA_JAVA_OPTIONS"] = "-Xmx%dm" % HEAP_MIB
    topology_path = os.path.join(directory, "topology.yaml")
    with open(topology_path, "w") as topology_file:
        topology_file.write("regions: {tokyo: 1}\nrtt_ms: {}\n")
    cluster = start_cluster(directory, cleanup, "--topology", topology_path, "--set", "log_retention=32MiB")
    # Each client id sends 500 orders, so the session table uses part of its budget too.
    for number in range(1000):
        memory = cluster.get_status("tokyo-1")["memory"]
        order_count = min(2000, (memory["inventory_budget_bytes"] * 97 // 100 - memory["inventory_bytes"]) // 700)
        if order_count < 1000:
            break
        fill_inventory(cluster, order_count, "bulk-%d" % number, 4)
    log_step(memory)
    cluster.stop_cluster()
    os.environ["SUNLOG_JAVA_OPTIONS"] = "-Xmx%dm" % HEAP_MIB if IS_CONTROL else "-XX:MaxRAM=%dm" % MEMORY_MIB
    result = run_sunlog("backup", os.path.join(directory, "sale.backup"), "--config",
                        cluster.get_configuration_path("tokyo-1"), check=False)
    output = result.stdout + result.stderr
    log_step(result.returncode, output[:600])
    require_condition(result.returncode == 0 or "emory" in output, "backup failed for another reason")
    return ["the offline backup ran out of heap"] if result.returncode else []


run_scenario(write_backup)
