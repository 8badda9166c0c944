"""Promises under a seeded sequence of kills and pauses. SEED selects another sequence."""

import os
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Session, SystemTest, mark_slow, wait_until

SEED = int(os.environ.get("SEED", "1"))
FAULT_ROUND_COUNT = 3
RECOVERY_COUNT = 4
SEAT_COUNT = 100_000
HOLD_TTL_S = 2
# The longer pause makes the peers close their connections.
PAUSE_DURATIONS_S = (0.4, 4)
POLICY_PATH = "/v1/admin/policy"


@mark_slow
class RandomFaultTest(SystemTest):

    def setUp(self):
        super().setUp()
        self.random = random.Random(SEED)
        self.cluster = self.start_cluster()
        self.faults_ended = threading.Event()

    def inject_faults(self):
        cluster = self.cluster

        def restart_replicas(*replica_ids):
            cluster.kill_replicas(*replica_ids)
            cluster.start_replicas(*replica_ids)

        def pause_replica(replica_id):
            cluster.send_signal(signal.SIGSTOP, replica_id)
            time.sleep(self.random.choice(PAUSE_DURATIONS_S))
            cluster.send_signal(signal.SIGCONT, replica_id)

        faults = FAULT_ROUND_COUNT * [
            lambda: restart_replicas(cluster.wait_for_leader()),
            lambda: restart_replicas(self.random.choice(cluster.ids)),
            lambda: restart_replicas(*cluster.ids),
            lambda: pause_replica(cluster.wait_for_leader()),
            lambda: pause_replica(self.random.choice(cluster.ids))]
        self.random.shuffle(faults)
        for inject_fault in faults:
            time.sleep(self.random.uniform(0, HOLD_TTL_S))
            inject_fault()
            cluster.wait_until_ready()

    def sell_seats(self, replica_id):
        """Resends each order to the next replica, and returns the order ids."""
        session, order_ids = Session(self.cluster, replica_id), []
        other_id = self.cluster.ids[self.cluster.ids.index(replica_id) - 1]
        path = f"/v1/events/{replica_id}/orders"
        session.create_event(replica_id, SEAT_COUNT)
        while not self.faults_ended.is_set():
            # A second execution would sell another seat.
            first = session.require_write(path, buyer="ada", count=1)
            second = self.cluster.resend_request(other_id, "POST", path, session.last_body)
            self.assertEqual(second, first)
            order_ids.append(first["order_id"])
            time.sleep(0.01)
        return order_ids

    def check_hold_durations(self):
        """Returns the number of holds that have expired."""
        session, seat = Session(self.cluster, "a-2"), 0
        session.create_event("holds")
        while not self.faults_ended.is_set():
            send_time = time.monotonic()
            session.require_write("/v1/events/holds/holds", buyer="ada", seats=[seat], ttl_s=HOLD_TTL_S)
            wait_until(lambda: self.cluster.read_resource(f"/v1/events/holds/seats/{seat}", "a-3")["state"] == "free",
                       f"the expiry of the hold on seat {seat}", 120, interval_s=0.01)
            self.assertGreaterEqual(time.monotonic() - send_time, HOLD_TTL_S, f"the hold on seat {seat}")
            seat += 1
        return seat

    def check_policy_changes(self):
        """Follows each change with one that was prepared before it. Returns the number of pairs."""
        session, late_session, pair_count = Session(self.cluster, "a-1"), Session(self.cluster, "a-3"), 0
        while not self.faults_ended.is_set():
            before = self.cluster.read_resource(POLICY_PATH, "a-2")
            paused = not before["policy"]["paused"]
            session.require_write(POLICY_PATH, paused=paused, expected_revision=before["revision"])
            late = late_session.send_write(POLICY_PATH, paused=not paused, expected_revision=before["revision"])
            self.assertEqual(late["outcome"], "rejected", late)
            self.assertEqual(self.cluster.read_resource(POLICY_PATH, "a-3")["policy"]["paused"], paused)
            pair_count += 1
            time.sleep(0.1)
        return pair_count

    def test_orders_holds_and_changes_survive_kills_and_pauses_without_a_false_alarm(self):
        cluster = self.cluster
        with ThreadPoolExecutor(len(cluster.ids) + 2) as executor:
            sales = {item: executor.submit(self.sell_seats, item) for item in cluster.ids}
            checks = [executor.submit(self.check_hold_durations), executor.submit(self.check_policy_changes)]
            try:
                self.inject_faults()
            finally:
                self.faults_ended.set()
        for check in checks:
            self.assertGreater(check.result(), FAULT_ROUND_COUNT)
        for event_id, sale in sales.items():
            self.assertGreater(len(sale.result()), FAULT_ROUND_COUNT)
            for item in cluster.ids:
                self.assertEqual(cluster.list_order_ids(event_id, item), sale.result())
        for item in cluster.ids:
            self.assertEqual(cluster.find_log_lines(item, '"DISK_FLAGGED"'), [])

    def test_recoveries_that_kills_interrupt_keep_each_sale_and_its_id(self):
        cluster, order_ids = self.cluster, []
        Session(cluster).create_event()

        def is_recovered():
            return (any(cluster.get_status(item).get("ready") for item in cluster.ids)
                    or cluster.run_command("recover", "--confirm", check=False).returncode == 0)

        for _ in range(RECOVERY_COUNT):
            # With one replica down, both other disks have every acknowledged sale.
            survivor, other, stopped = self.random.sample(cluster.ids, 3)
            cluster.stop_replicas(stopped)
            session = Session(cluster, survivor)
            order_ids += [session.order_seat(len(order_ids) + offset) for offset in range(20)]
            cluster.kill_replicas()
            cluster.wipe_replicas(other, stopped)
            cluster.start_replicas()
            wait_until(lambda: cluster.run_command("recover", check=False).returncode == 0, "the dry run")
            term = cluster.get_status(survivor)["term"]
            command = self.start_process([cluster.program, "recover", "--confirm", *cluster.get_client_options()],
                                         stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            wait_until(lambda: cluster.get_status(survivor)["term"] != term, "the election", interval_s=0.001)
            time.sleep(self.random.uniform(0, 0.03))
            killed_ids = self.random.choice([[survivor], [other], cluster.ids])
            cluster.kill_replicas(*killed_ids)
            command.kill()
            cluster.start_replicas(*killed_ids)
            wait_until(is_recovered, "the recovery", 120)
            cluster.wait_until_ready()
            self.assertEqual(cluster.list_order_ids("gig"), order_ids)
        self.assertEqual(len(set(order_ids)), len(order_ids))
