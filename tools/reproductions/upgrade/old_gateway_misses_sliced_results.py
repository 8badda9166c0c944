#!/usr/bin/env python3
"""A2, U10: an old gateway never answers the writes of a batch that a new leader has sliced into several entries.

The old build's Java client sends bursts of orders to a gateway of the old build. There is no fault.
--control keeps the leader on the old build too. REPLICA_COUNT is 3 or 9.
"""
from mixed_cluster import *

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", "3"))
BURST_SIZE = int(os.environ.get("BURST_SIZE", "500"))


def send_bursts(cluster, replica, java_command):
    """Returns the failed count, the slow count and the highest latency in ms of each burst."""
    output = subprocess.check_output([*java_command, "-XX:TieredStopAtLevel=1", Path(__file__).with_name("OrderBursts.java"),
                                      cluster.get_endpoint(replica), str(BURST_SIZE)], text=True)
    return [tuple(map(int, line.split())) for line in output.splitlines() if line[:1].isdigit()]


def run_test():
    with MixedCluster(["leader=tokyo-1"], topology=None if REPLICA_COUNT == 9 else THREE_REPLICAS) as cluster:
        old_java_command = cluster.commands["seoul-1"][:3]  # java -cp CLASS_PATH
        cluster.replace_build(NEW, "tokyo-2")
        cluster.replace_build(OLD if IS_CONTROL else NEW, "tokyo-1")
        cluster.move_leader("tokyo-1")
        Client(cluster, "tokyo-1").create_event()
        slow_count = 0
        for replica in ("tokyo-2", "seoul-1"):
            bursts = send_bursts(cluster, replica, old_java_command)
            log_step(f"{cluster.builds[replica]} gateway, (failed, over 2 s, highest ms) of {BURST_SIZE}:", bursts)
            slow_count += sum(burst[1] for burst in bursts if burst[2] > 4500)
        return slow_count and f"{slow_count} writes waited for the gateway's timeout, without a fault"


run_scenario(run_test)
