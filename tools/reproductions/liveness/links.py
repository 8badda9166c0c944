"""Routes a replica's outgoing peer connections through a FairQueueProxy, and records the leader changes."""

import multiprocessing
import os
import time

from fair_queue_proxy import FairQueueProxy


class ProxyProcess:
    """Runs a FairQueueProxy in a child process, so that the load's threads do not delay heartbeats."""

    def __init__(self, target_ports):
        context = multiprocessing.get_context("fork")
        self.mbit_s = context.RawValue("d", 1000)
        context.Process(target=self.run_proxy, args=(target_ports, os.getpid()), daemon=True).start()

    def run_proxy(self, target_ports, parent_pid):
        proxy = FairQueueProxy(target_ports, self.mbit_s.value)
        while os.getppid() == parent_pid:
            proxy.mbit_s = self.mbit_s.value
            proxy.is_limited |= proxy.mbit_s < 1000
            time.sleep(0.05)

    def set_rate(self, mbit_s):
        self.mbit_s.value = mbit_s


def create_uplink_proxy(cluster, replica_ids):
    """Restarts replica_ids behind one shared proxy. Connections among replica_ids stay direct."""
    target_ports, configurations = {}, {name: cluster.read_configuration(name) for name in replica_ids}
    for name, configuration in configurations.items():
        for index, replica in enumerate(configuration["replicas"]):
            if replica["id"] not in replica_ids:
                listen_port = int(os.environ["BASE_PORT"]) + 300 + 10 * cluster.ids.index(name) + index
                target_ports[listen_port] = int(replica["peer"].rsplit(":", 1)[1])
                replica["peer"] = f"127.0.0.1:{listen_port}"
    proxy = ProxyProcess(target_ports)
    for name, configuration in configurations.items():
        cluster.restart_with_configuration(name, configuration)
    return proxy


def record_leaders(cluster, observer_id, duration_s, leaders):
    """Appends each new (term, leader) that observer_id reports during duration_s to leaders."""
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        status = cluster.get_status(observer_id)
        current = (status.get("term"), status.get("leader"))
        if current[1] and current not in leaders[-1:]:
            leaders.append(current)
            cluster.log_message(f"term {current[0]}, leader {current[1]}, w={status.get('replication_quorum')}")
        time.sleep(0.2)


def print_leader_events(cluster, start_time):
    """Prints the replicas' leadership and slowness events after the monotonic start_time."""
    start_text = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() - time.monotonic() + start_time))
    lines = [f"    {record['time'][11:23]} {name:12} {record.get('event')} {record.get('message')}"
             for name in cluster.ids for record in cluster.read_log(name)
             if record["time"] >= start_text and (record.get("level", "").lower() == "error" or any(
                 word in str(record.get("event")) for word in ("HANDOFF", "STEPPED", "ELECTION_WON", "SLOWNESS")))]
    print("\n".join(sorted(lines)), flush=True)
