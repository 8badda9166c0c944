#!/usr/bin/env python3
"""D2: after a replica has moved to a copy under another path and listen address, its old directory counts as current.

The copy becomes a voter without a rejoin, and acknowledges a sale. All three holders crash. The moved one restarts
with its earlier configuration, without a reboot. --control: the move keeps the listen address.
"""
from serve_cluster import *
from link_proxy import LinkProxies


class ProxiedCluster(ServeCluster):
    def write_configurations(self, *replicas):
        super().write_configurations(*replicas)
        self.links = LinkProxies(self)


def run_test():
    with ProxiedCluster(9, settings={"controller": False, "replication_quorum": 3}, heap="256m") as cluster:
        leader, holder, victim, *others = cluster.ids
        cluster.move_leader(leader)
        client = Client(cluster, leader)
        client.create_event()
        time.sleep(3)
        path, port = cluster.get_configuration_path(victim), cluster.peer_ports[victim]
        original = path.read_text()
        cluster.kill_replicas(victim, signal_number=signal.SIGTERM)
        subprocess.run(["cp", "-a", cluster.get_data_directory(victim), cluster.root / "moved"], check=True)
        cluster.peer_ports[victim] = port if IS_CONTROL else port + 3
        cluster.update_configuration(victim, data_directory=str(cluster.root / "moved"),
                                     listen={**json.loads(original)["listen"], "peer": f"127.0.0.1:{cluster.peer_ports[victim]}"})
        cluster.links.delays_s[victim] = 0.25
        cluster.start_replicas(victim)
        wait_until(lambda: cluster.find_log_lines(victim, "DISK_VOUCHED_FOR"), 40, "a promotion without a rejoin", 0.002)
        # The other six do not learn its next mark.
        cluster.links.set_release_time([victim], others, time.monotonic() - 0.25)
        time.sleep(3)
        log_step(cluster.send_get(leader, "/v1/log?from=5"))
        # The withheld messages are in flight at the crash.
        cluster.links.set_release_time([leader, holder], others, time.monotonic())
        sale = client.order_seat(7, "ada")
        cluster.kill_replicas(leader, holder, victim)
        require_condition(sale["outcome"] == "ok", f"the sale: {sale}")
        log_step(sale)
        cluster.links.discard_withheld_bytes()
        path.write_text(original)
        cluster.peer_ports[victim] = port
        cluster.start_replicas(victim)
        wait_until(lambda: "term" in cluster.get_status(victim), 90, "the start", 0.3)
        new_leader = poll_until(lambda: cluster.find_leader([victim, *others]), 20, 0.5)
        log_step(new_leader, *(line[:330] for line in cluster.read_process_log(victim).splitlines() if "DISK_" in line or "--- start" in line))
        if not new_leader:
            cluster.start_replicas(leader, holder)
            cluster.wait_until_ready()
        resale = Client(cluster, others[0]).order_seat(7, "eve")
        log_step(resale)
        return resale["outcome"] == "ok" and f"seat 7 was sold as {sale['order_id']} and as {resale['order_id']}"


run_scenario(run_test)
