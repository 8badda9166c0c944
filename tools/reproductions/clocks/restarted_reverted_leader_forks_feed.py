#!/usr/bin/env python3
"""A leader that is reverted with its memory and then restarted commits its forked entries before a snapshot install.

After the machine snapshot, tokyo-1 sells 8 seats to ada. Its machine stops, and the cluster's log grows by
--padding-mib. The machine resumes from the snapshot without its peer links, appends 3 orders of bob that never commit,
and is restarted. After the heal, its feed has bob's orders at the indexes of ada's.
--source-fails: only tokyo-2 offers a snapshot, and it is killed during the transfer. tokyo-1 then fetches the log after
its forked entries, so its inventory diverges too: it sells one of ada's seats again.
--wipe-neighbor then replaces the disk of tokyo-2, which fetches its feed. --control omits the restart before the heal.
"""
import base64
from concurrent.futures import ThreadPoolExecutor

from machine_snapshot import *

LEADER, NEIGHBOR, GATEWAY = "tokyo-1", "tokyo-2", "frankfurt-1"
SOURCE_FAILS = "--source-fails" in sys.argv
PADDING_MIB = get_option("--padding-mib", 22 if SOURCE_FAILS else 64)
SALE_COUNT, FORKED_COUNT = 8, 3


def append_padding(cluster):
    def append_records(_):
        writer = Writer(cluster, GATEWAY)
        for _ in range(PADDING_MIB * 2):
            writer.execute_write("/v1/log", data=base64.b64encode(os.urandom(65536)).decode())
    list(ThreadPoolExecutor(8).map(append_records, range(8)))


def append_small_orders(cluster, order_count):
    """Pipelines orders of about 600 bytes for the event `arena`."""
    for _ in range(order_count // 500):
        client_id = Writer(cluster, GATEWAY).client_id
        with socket.create_connection(("127.0.0.1", cluster.ports[GATEWAY]), 30) as connection:
            for sequence in range(1, 501):
                body = json.dumps({"client_id": client_id, "sequence": sequence, "buyer": "b" * 256,
                                   "payment_reference": os.urandom(128).hex(), "count": 1})
                connection.sendall(f"POST /v1/events/arena/orders HTTP/1.1\r\nHost: localhost\r\n"
                                   f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
            received = b""
            while received.count(b'"outcome"') < 500:
                chunk = connection.recv(1 << 20)
                require_condition(chunk, "the replica closed the connection")
                received += chunk


def replace_disk(cluster, replica):
    cluster.kill_processes(replica)
    shutil.rmtree(cluster.directory / "data" / replica)
    cluster.start_replicas(replica)
    cluster.wait_until_ready([replica])


def check_seat(cluster, event, sale):
    """Returns a description of the divergence of the seat of sale at LEADER, or None."""
    states = {replica: cluster.send_with_retries(replica, f"/v1/events/{event}/seats/0")["state"]
              for replica in (LEADER, "london-1")}
    order = cluster.send_with_retries(LEADER, f"/v1/events/{event}/orders", {
        "client_id": Writer(cluster, LEADER).client_id, "sequence": 1, "buyer": "eve", "seats": [0]})
    log_step("seat 0:", states, "; eve's order:", order)
    if order["outcome"] == "ok" or states[LEADER] != "sold":
        return f"seat 0 of order {sale['order_id']} reads as {states}; {LEADER} sold it again as {order.get('order_id')}"
    return None


def sell_and_revert(cluster, event):
    """Leaves LEADER stopped in its state from before the sales. Returns unused client ids and the sales, or None."""
    cluster.wait_until_ready()
    cluster.move_leader(LEADER)
    writer = Writer(cluster, LEADER)
    writer.create_event(event)
    writer.order_seat(1000, event)
    client_ids = [Writer(cluster, LEADER).client_id for _ in range(FORKED_COUNT)]
    time.sleep(2)
    snapshot = MachineSnapshot(cluster, LEADER)
    term = cluster.get_status(LEADER)["term"]
    # The emulation's pause would cause an election, which a hypervisor's live snapshot does not.
    cluster.pause_processes(*cluster.ids)
    snapshot.capture_state()
    snapshot_time = cluster.pause_times[LEADER]
    cluster.resume_processes(*cluster.ids, frozen=cluster.ids)
    clock_offset_s = time.monotonic() - snapshot_time
    sales = [writer.order_seat(seat, event) for seat in range(SALE_COUNT)]
    time.sleep(0.3)
    status = cluster.get_status(LEADER)
    cluster.pause_processes(LEADER)
    if not snapshot.can_revert() or (status["role"], status["term"]) != ("leader", term):
        cluster.resume_processes(LEADER)
        return log_step("skipped: the threads, the descriptors or the term have changed")
    snapshot.revert_state()
    cluster.pause_times[LEADER] = snapshot_time + clock_offset_s
    return client_ids, sales


def read_feed(cluster, replica, sales):
    page = cluster.send_with_retries(replica, f"/v1/log?from={sales[0]['index']}&limit={SALE_COUNT}")
    require_condition(page["outcome"] == "ok", f"the feed of {replica}: {page}")
    log_step(f"feed of {replica}:", [(entry["index"], "bob" if '"bob"' in json.dumps(entry) else "ada")
                                    for entry in page["entries"]])
    return page["entries"]


def run_test():
    with Cluster(["controller=false"]) as cluster:
        for event in (f"gig-{attempt}" for attempt in range(8)):
            if result := sell_and_revert(cluster, event):
                break
        require_condition(result, "no snapshot could be reverted")
        client_ids, sales = result
        log_step("ada's first acknowledged order:", sales[0])
        cluster.connections = threading.local()
        cluster.isolate_replicas(LEADER)
        peers = [replica for replica in cluster.ids if replica != LEADER]
        wait_until(lambda: cluster.send_request(GATEWAY, "/v1/admin/leader", {"replica_id": GATEWAY})
                   and cluster.find_leader(peers) == GATEWAY, 60, f"leadership of {GATEWAY}", 0.5)
        if SOURCE_FAILS:
            Writer(cluster, GATEWAY).create_event("arena")
            append_small_orders(cluster, 6000)  # The snapshot's transfer then takes over a second.
        append_padding(cluster)
        if SOURCE_FAILS:
            replace_disk(cluster, NEIGHBOR)  # Its log now starts at a snapshot.
            append_small_orders(cluster, 8000)  # The other peers now prefer their logs to their snapshots.
        executor = ThreadPoolExecutor(FORKED_COUNT)
        orders = [executor.submit(cluster.send_request, LEADER, f"/v1/events/{event}/orders",
                                  {"client_id": client_id, "sequence": 1, "buyer": "bob", "seats": [100 + seat]})
                  for seat, client_id in enumerate(client_ids)]
        time.sleep(0.2)
        cluster.resume_processes(LEADER, frozen=[LEADER])
        log_step("bob's orders:", [order.result()["outcome"] for order in orders])
        status = cluster.get_status(LEADER)
        require_condition(status.get("last_index", 0) >= sales[0]["index"], f"{LEADER} appended nothing: {status}")
        if not IS_CONTROL:
            cluster.kill_processes(LEADER)
            time.sleep(6)  # The peers close their idle connections to the earlier start.
            cluster.start_replicas(LEADER)
        cluster.heal_links()
        if SOURCE_FAILS:
            wait_until(lambda: not cluster.is_running(LEADER) or cluster.find_log_lines(LEADER, "SNAPSHOT_TRANSFER_STARTED"),
                       60, f"the snapshot transfer or exit of {LEADER}", 0.005)
            cluster.kill_processes(NEIGHBOR)
        wait_until(lambda: not cluster.is_running(LEADER) or cluster.get_status(LEADER).get("ready"), 90,
                   f"readiness or exit of {LEADER}", 0.3)
        if not cluster.is_running(LEADER):
            log_step(f"{LEADER} has exited; restarting it")
            time.sleep(0.5)
            cluster.start_replicas(LEADER)
        cluster.wait_until_ready([LEADER])
        for line in cluster.find_log_lines(LEADER, '"event"')[-8:]:
            log_step(line[:300])
        if SOURCE_FAILS:
            return check_seat(cluster, event, sales[0])
        if "--wipe-neighbor" in sys.argv:
            time.sleep(10)
            replace_disk(cluster, NEIGHBOR)
        feeds = {replica: read_feed(cluster, replica, sales) for replica in ("london-1", LEADER, NEIGHBOR)}
        if diverged := [replica for replica, feed in feeds.items() if feed != feeds["london-1"]]:
            return f"the feeds of {diverged} have {feeds[LEADER][0]} instead of {feeds['london-1'][0]}"
        return None


run_scenario(run_test)
