#!/usr/bin/env python3
"""During a rolling upgrade, 7 connected replicas elect no leader while a former leader of the old release reaches one.

RELEASED_CHECKOUT is a built checkout of e15b2a44. virginia-2 is down. While london-2 restarts on the new release, the leader
loses all links but that to london-2, and appends one order. --control: london-2 restarts on the old release.
"""
from rollback import *

UPGRADED, DEAD = "london-2", "virginia-2"


def run_test():
    subprocess.run(["./sunlog", "--help"], check=True, capture_output=True)
    new_build = max(Path(".sunlog-builds").resolve().glob("*-cli"), key=os.path.getmtime)
    os.chdir(os.environ["RELEASED_CHECKOUT"])
    with Cluster(["controller=false"]) as cluster:
        client = prepare_event(cluster)
        probe = Client(cluster, "frankfurt-1")
        healthy = [replica for replica in cluster.ids if replica not in (LEADER, DEAD)]
        cluster.kill_replicas(DEAD)
        cluster.kill_replicas(UPGRADED, signal_number=signal.SIGTERM)
        cluster.inject_link_fault("cut", LEADER, "--peers", ",".join(set(healthy) - {UPGRADED}))
        cluster.send_request(LEADER, "/v1/events/gig/orders", {
            "client_id": client.client_id, "sequence": client.sequence + 1, "buyer": "bob", "seats": [1]}, 3)
        require_condition(cluster.get_status(LEADER)["last_index"] > cluster.get_status("tokyo-2")["last_index"],
                          f"{LEADER} has no uncommitted entry")
        if not IS_CONTROL:
            command = cluster.commands[UPGRADED]
            command[command.index("-cp") + 1] = f"{new_build}/*"
        cluster.start_replicas(UPGRADED)
        wait_until(lambda: sum(peer["connected"] and peer["id"] in healthy
                               for peer in cluster.get_status(UPGRADED).get("peers", [])) == 6, 60, "7 connected replicas")
        start_time = time.monotonic()
        body = {"client_id": probe.client_id, "sequence": 1, "buyer": "ada", "seats": [SEAT]}
        poll_until(lambda: cluster.send_request(probe.replica, "/v1/events/gig/orders", body)["outcome"] == "ok", 40, 0.3)
        outage_s = time.monotonic() - start_time
        log_step(f"no write for {outage_s:.1f} s; leader: {cluster.find_leader(healthy)}")
        print_events(cluster, UPGRADED, '"DISK_')
        return f"7 connected replicas took no write for {outage_s:.1f} s" if outage_s > 10 else None


run_scenario(run_test)
