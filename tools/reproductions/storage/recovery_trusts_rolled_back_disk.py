#!/usr/bin/env python3
"""A recovery counts a disk that it knows to be old as proof that no later leader existed (a remainder of WRONG-2).

An isolated leader appends orders that never commit, and is killed. The next leader acknowledges other orders at those
indexes. Its replicas then lose their disks; f of them get an older copy of their files, and are flagged for that.
--nine: nine replicas instead of three. --control: all lost disks are empty.
"""
from harness import *

DEPOSED = "tokyo-1"


def run_test():
    with Cluster(["controller=false"], topology=None if "--nine" in sys.argv else THREE_REPLICAS) as cluster:
        others = [replica for replica in cluster.ids if replica != DEPOSED]
        rolled_back = others[-2:] if "--nine" in sys.argv else others[-1:]
        cluster.move_leader(DEPOSED)
        client = Client(cluster, DEPOSED)
        client.create_event()
        time.sleep(2)
        for replica in rolled_back:
            shutil.copytree(cluster.get_data_directory(replica), cluster.root / replica)
        cluster.inject_link_fault("isolate", DEPOSED)
        for seat in range(30):
            body = {"client_id": client.client_id, "sequence": 2 + seat, "buyer": "ada", "seats": [seat]}
            threading.Thread(target=cluster.send_request, args=(DEPOSED, "/v1/events/gig/orders", body), daemon=True).start()
        time.sleep(1)
        cluster.kill_replicas(DEPOSED)
        cluster.inject_link_fault("heal")
        order = Client(cluster, others[0]).order_seat(500, "bob")
        log_step("acknowledged:", order)
        cluster.kill_replicas(*others)
        for replica in others:
            if replica in rolled_back and not IS_CONTROL:
                shutil.copytree(cluster.root / replica, cluster.get_data_directory(replica), dirs_exist_ok=True)
            else:
                cluster.wipe_replicas(replica)
        cluster.start_replicas(*cluster.ids)
        plan = wait_until(lambda: cluster.run_cli("recover", "--dir", cluster.directory).stdout, 180, "a recovery plan", 1)
        log_step(plan)
        cluster.run_cli("recover", "--confirm", "--timeout", 60, "--dir", cluster.directory)
        cluster.wait_until_ready()
        response = cluster.read_with_retries(DEPOSED, f"/v1/events/gig/orders/{order['order_id']}")
        page = cluster.read_with_retries(DEPOSED, f"/v1/log?from={order['index'] + 1}&limit=1")
        log_step("a consumer that read bob's order continues with:", page["outcome"], page.get("reason"))
        return response["outcome"] == "ok" and f"bob's id {order['order_id']} for seat 500 now names {response}"


run_scenario(run_test)
