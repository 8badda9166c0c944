#!/usr/bin/env python3
"""A leader that is reverted with its memory is not refused by peers that have restarted since its snapshot.

After the snapshot, the leader sells seat 0 and hands off. Its machine stops, the log grows by --padding-mib, and the
other replicas get a rolling restart with SIGTERM, which keeps the term. The machine then resumes from the snapshot,
and takes orders for --isolation-s before it reaches its peers. It hears the present leader --leader-cut-s later.
--control: no rolling restart.
"""
import base64
from concurrent.futures import ThreadPoolExecutor

from machine_snapshot import *

LEADER, SUCCESSOR = "tokyo-1", "frankfurt-1"
PADDING_MIB, ISOLATION_S = get_option("--padding-mib", 24), get_option("--isolation-s", 0.3)
LEADER_CUT_S = get_option("--leader-cut-s", 1.5)
ORDER_COUNT = 12


def append_padding(cluster):
    def append_records(_):
        writer = Writer(cluster, SUCCESSOR)
        for _ in range(PADDING_MIB * 2):
            writer.execute_write("/v1/log", data=base64.b64encode(os.urandom(65536)).decode())
    list(ThreadPoolExecutor(8).map(append_records, range(8)))


def restart_replicas(cluster, *replicas):
    cluster.send_signal(signal.SIGTERM, *replicas)
    wait_until(lambda: not any(map(cluster.is_running, replicas)), 30, f"exit of {replicas}")
    time.sleep(0.3)
    cluster.start_replicas(*replicas)
    cluster.wait_until_ready(replicas)


def sell_and_revert(cluster, event):
    """Leaves LEADER stopped in its state from before a sale. Returns unused client ids, or None without a revert."""
    cluster.wait_until_ready()
    cluster.move_leader(LEADER)
    writer = Writer(cluster, LEADER)
    writer.create_event(event)
    client_ids = [Writer(cluster, LEADER).client_id for _ in range(ORDER_COUNT)]
    time.sleep(2)
    snapshot = MachineSnapshot(cluster, LEADER)
    term = cluster.get_status(LEADER)["term"]
    cluster.pause_processes(LEADER)
    # The emulation's pause would cause an election, which a hypervisor's live snapshot does not.
    peers = [replica for replica in cluster.ids if replica != LEADER]
    cluster.pause_processes(*peers)
    snapshot.capture_state()
    snapshot_time = time.monotonic()
    cluster.resume_processes(*cluster.ids, frozen=cluster.ids)
    log_step("ada's order:", writer.order_seat(0, event))
    cluster.send_request(SUCCESSOR, "/v1/admin/leader", {"replica_id": SUCCESSOR})
    time.sleep(0.3)
    cluster.pause_processes(LEADER)
    status = cluster.get_status(SUCCESSOR)
    if not snapshot.can_revert() or (status["role"], status["term"]) != ("leader", term):
        cluster.resume_processes(LEADER)
        return log_step(f"skipped: the threads, the descriptors or the term {term} have changed: {status['term']}")
    snapshot.revert_state()
    cluster.pause_times[LEADER] = snapshot_time
    return client_ids


def run_test():
    with Cluster(["controller=false"]) as cluster:
        for event in (f"gig-{attempt}" for attempt in range(8)):
            if client_ids := sell_and_revert(cluster, event):
                break
        require_condition(client_ids, "no snapshot could be reverted")
        cluster.connections = threading.local()
        term = cluster.get_status(SUCCESSOR)["term"]
        cluster.isolate_replicas(LEADER)
        append_padding(cluster)
        log_step("appended the padding")
        if not IS_CONTROL:
            for pair in (["tokyo-2", "virginia-1"], ["seoul-1", "london-1"], ["london-2", "virginia-2"], ["frankfurt-2"],
                         [SUCCESSOR]):
                restart_replicas(cluster, *pair)
        status = cluster.get_status(SUCCESSOR)
        log_step("before the machine resumes:", {key: status.get(key) for key in ("term", "leader", "commit_index")})
        require_condition(status["term"] == term, "the term has changed")
        executor = ThreadPoolExecutor(ORDER_COUNT)
        orders = [executor.submit(cluster.send_request, LEADER, f"/v1/events/{event}/orders",
                                  {"client_id": client_id, "sequence": 1, "buyer": "bob", "seats": [seat]})
                  for seat, client_id in enumerate(client_ids)]
        time.sleep(0.2)
        cluster.resume_processes(LEADER, frozen=[LEADER])
        time.sleep(ISOLATION_S)
        cluster.heal_links()
        if LEADER_CUT_S:
            cluster.send_relay_request("ADD_FAULT", [
                {"sender": status["leader"], "receiver": LEADER, "cut": True, "extra_delay_ms": 0}])
            time.sleep(LEADER_CUT_S)
            cluster.heal_links()
        responses = [order.result() for order in orders]
        log_step("bob's orders:", [response["outcome"] for response in responses], "; of ada's seat:", responses[0])
        if poll_until(lambda: not cluster.is_running(LEADER), 8):
            log_step(f"{LEADER} has exited; restarting it")
            cluster.start_replicas(LEADER)
            poll_until(lambda: cluster.get_status(LEADER).get("ready") or not cluster.is_running(LEADER), 30)
        for line in [line for line in cluster.find_log_lines(LEADER, '"time"') if "connection" not in line][-12:]:
            log_step(line[:330])
        status = cluster.get_status(LEADER)
        log_step(f"{LEADER} has", {key: status.get(key) for key in ("role", "term", "voter", "ready")})
        listings = {}
        for replica in filter(cluster.is_running, (LEADER, "london-1")):
            listings[replica] = sorted((order["seats"], order["buyer"]) for order in
                                       cluster.send_with_retries(replica, f"/v1/events/{event}/orders")["orders"])
            feed = cluster.send_with_retries(replica, f"/v1/log?from=1&event={event}&limit=100")
            listings[replica].append(("bob's feed records", json.dumps(feed).count('"bob"')))
            log_step(f"orders at {replica}:", listings[replica])
        lost_count = sum(response["outcome"] == "ok" and ([seat], "bob") not in listings["london-1"]
                         for seat, response in enumerate(responses))
        has_diverged = listings.get(LEADER, listings["london-1"]) != listings["london-1"]
        if lost_count or has_diverged:
            return f"{lost_count} acknowledged orders are not in the cluster's log; {LEADER} has diverged: {has_diverged}"
        return None


run_scenario(run_test)
