#!/usr/bin/env python3
"""7 connected, healthy replicas elect no leader while a former leader with a slow link answers heartbeats.

virginia-2 is down, and london-2 restarts. The leader's link has TAIL_KIB of uncommitted records and MBIT_S of bandwidth.
Its uplink has fair queueing, or with --shared-queue the one queue of `cluster fault cap`. Needs 210 ports.
No disk is rolled back. --control: the slow leader is killed when london-2 starts. --no-restart: london-2 keeps running.
"""
from fair_queue_proxy import FairQueueProxy
from rollback import *

RESTARTED, DEAD = "london-2", "virginia-2"
TAIL_KIB, MBIT_S = int(os.environ.get("TAIL_KIB", 4096)), os.environ.get("MBIT_S", "2")


def install_uplink_proxy(cluster):
    members, target_ports = json.loads(cluster.get_configuration_path(LEADER).read_text())["replicas"], {}
    for index, member in enumerate(members):
        if member["id"] != LEADER:
            listen_port = int(os.environ["BASE_PORT"]) + 200 + index
            target_ports[listen_port] = int(member["peer"].rsplit(":", 1)[1])
            member["peer"] = f"127.0.0.1:{listen_port}"
    proxy = FairQueueProxy(target_ports, float(MBIT_S))
    cluster.kill_replicas(LEADER, signal_number=signal.SIGTERM)
    cluster.update_configuration(LEADER, replicas=members)
    cluster.start_replicas(LEADER)
    cluster.wait_until_ready()
    return proxy


def run_test():
    with Cluster(["controller=false"]) as cluster:
        proxy = install_uplink_proxy(cluster)
        prepare_event(cluster)
        writers = [Client(cluster, LEADER) for _ in range(TAIL_KIB // 64)]
        probe = Client(cluster, "frankfurt-1")
        cluster.move_leader(LEADER)
        if "--shared-queue" in sys.argv:
            cluster.inject_link_fault("cap", LEADER, "--mbit-s", MBIT_S)
        else:
            proxy.is_limited = True
        restarted = [] if "--no-restart" in sys.argv else [RESTARTED]
        cluster.kill_replicas(*restarted, DEAD)
        require_condition(cluster.get_status(LEADER).get("role") == "leader", f"{LEADER} no longer leads")
        for writer in writers:
            body = {"client_id": writer.client_id, "sequence": 1, "data": base64.b64encode(os.urandom(65536)).decode()}
            threading.Thread(target=cluster.send_request, args=(LEADER, "/v1/log", body), daemon=True).start()
        time.sleep(1)
        if IS_CONTROL:
            cluster.kill_replicas(LEADER)
        cluster.start_replicas(*restarted)
        healthy = [replica for replica in cluster.ids if replica not in (LEADER, DEAD)]
        wait_until(lambda: sum(peer["connected"] and peer["id"] in healthy
                               for peer in cluster.get_status(RESTARTED).get("peers", [])) == 6, 60, "7 connected replicas")
        start_time = time.monotonic()
        log_step("7 replicas are connected")
        body = {"client_id": probe.client_id, "sequence": 1, "buyer": "ada", "seats": [SEAT]}
        while time.monotonic() - start_time < 60:
            if cluster.send_request(probe.replica, "/v1/events/gig/orders", body)["outcome"] == "ok":
                break
            log_step([(replica, *(cluster.get_status(replica).get(key) for key in ("role", "term", "last_index")))
                      for replica in (LEADER, "tokyo-2", "frankfurt-1", RESTARTED)])
            time.sleep(0.3)
        outage_s = time.monotonic() - start_time
        log_step(f"no write for {outage_s:.1f} s")
        for replica in (LEADER, RESTARTED):
            print_events(cluster, replica, '"DISK_', "STEPPED_DOWN", "SLOW", "LOG_TRUNCATED")
        return f"7 connected replicas took no write for {outage_s:.1f} s" if outage_s > 10 else None


run_scenario(run_test)
