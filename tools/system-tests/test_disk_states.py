"""Starts on intact, empty, copied and rolled-back disks, which further faults interrupt.

SEED selects the faults, and ROUND_COUNT their number.
"""

import contextlib
import os
import random
import re
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import INDEFINITE_OUTCOMES, Session, SystemTest, mark_slow, poll_until, require_condition, wait_until

SEED = int(os.environ.get("SEED", "1"))
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", "12"))
WRITER_COUNT = 4
# Together the events exceed the working set of the smallest heap, so replays load them from disk.
EVENT_COUNT = 400
SEAT_COUNT = 1_000_000
DISK_FAULTS = ("none", "wipe", "copy", "copy_and_reboot", "rollback", "rollback_and_reboot")
# Patterns of the log lines after which a start is interrupted.
TRIGGERS = (b"serves gRPC", b"DISK_", b"SNAPSHOT_|DISK_VOUCHED_FOR|REJOINED", b"DISK_VOUCHED_FOR|REJOINED")
FSYNC_DELAY_MICROS = 300_000


@mark_slow
class DiskStateTest(SystemTest):

    def setUp(self):
        super().setUp()
        self.random = random.Random(SEED)
        self.faults_ended = threading.Event()
        self.cluster = self.create_cluster(5)
        self.cluster.java_options = self.cluster.java_options.replace("-Xmx512m", "-Xmx256m")
        self.cluster.start_replicas()
        self.cluster.wait_until_ready()

    def send_to_any_replica(self, generator, method, path, body=None):
        def send_attempt():
            response = self.cluster.send_request(generator.choice(self.cluster.ids), method, path, body, timeout_s=2)
            return response["outcome"] not in INDEFINITE_OUTCOMES and response
        return wait_until(send_attempt, f"a definite outcome of {method} {path}", 180, interval_s=0.01)

    def sell_seats(self, session, generator):
        """Resends and reads each order at random replicas. Returns the pairs of event and order id."""
        orders = []
        while not self.faults_ended.is_set():
            event_id = f"gig{generator.randrange(EVENT_COUNT)}"
            path = f"/v1/events/{event_id}"
            body = {"client_id": session.client_id, "sequence": len(orders) + 1, "buyer": "ada", "count": 1}
            order = self.send_to_any_replica(generator, "POST", path + "/orders", body)
            self.assertEqual(order["outcome"], "ok", order)
            seat = self.send_to_any_replica(generator, "GET", f"{path}/seats/{order['seats'][0]}")
            self.assertEqual(seat.get("order_id"), order["order_id"], seat)
            self.assertEqual(self.send_to_any_replica(generator, "POST", path + "/orders", body), order)
            orders.append((event_id, order["order_id"]))
        return orders

    def kill_running_replicas(self, *replica_ids):
        self.assertEqual([item for item in replica_ids if not self.cluster.is_running(item)], [], "exited replicas")
        self.cluster.kill_replicas(*replica_ids)

    def copy_disk(self, replica_id):
        """Returns a crash-consistent copy, and hard links that keep each file's identity."""
        cluster, data_directory = self.cluster, self.cluster.get_data_directory(replica_id)
        cluster.send_signal(signal.SIGSTOP, replica_id)
        os.waitid(os.P_PID, cluster.processes[replica_id].pid, os.WSTOPPED)
        copy = shutil.copytree(data_directory, self.directory / "copy")
        links = shutil.copytree(data_directory, self.directory / "links", copy_function=os.link)
        cluster.send_signal(signal.SIGCONT, replica_id)
        return copy, links

    def damage_disk(self, replica_id, fault, copy, links):
        data_directory = self.cluster.get_data_directory(replica_id)
        if fault == "wipe" or fault.startswith("copy"):
            shutil.rmtree(data_directory)
        if fault.startswith("copy"):
            shutil.copytree(copy, data_directory)
        if fault.startswith("rollback"):
            for path in data_directory.iterdir():
                path.unlink()
            for link in links.iterdir():
                link.write_bytes((copy / link.name).read_bytes())
                link.rename(data_directory / link.name)
        if fault.endswith("reboot"):
            for path in (self.cluster.directory / "runtime").glob(f"*/watermark-{replica_id}-*"):
                path.unlink()
        shutil.rmtree(copy)
        shutil.rmtree(links)

    @contextlib.contextmanager
    def delay_fsyncs(self, replica_id):
        """Prolongs the states that end with an fsync, such as a promotion, if strace can attach."""
        if not shutil.which("strace"):
            yield
            return
        tracer = self.start_process(
            ["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync",
             "-e", f"inject=fsync,fdatasync:delay_enter={FSYNC_DELAY_MICROS}",
             "-p", str(self.cluster.processes[replica_id].pid)])
        yield
        tracer.terminate()
        tracer.wait(60)

    def interrupt_start(self, replica_id, log_offset):
        """Injects a fault shortly after a line beyond log_offset. Returns the next start's offset."""
        cluster, log_path = self.cluster, self.cluster.get_log_path(replica_id)
        trigger = self.random.choice(TRIGGERS)
        poll_until(lambda: re.search(trigger, log_path.read_bytes()[log_offset:]), 15, interval_s=0.005)
        time.sleep(self.random.choice([0, self.random.uniform(0, 2)]))
        other_id = self.random.choice([item for item in cluster.ids if item != replica_id])
        leader_id = cluster.get_status(other_id).get("leader") or other_id
        targets = self.random.choice([{replica_id}, {replica_id}, {leader_id}, {replica_id, leader_id}])
        signal_number = self.random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
        print(f"  {signal_number.name} to {targets} after {trigger}")
        self.assertEqual([item for item in cluster.ids if not cluster.is_running(item)], [], "exited replicas")
        if signal_number == signal.SIGSTOP:
            cluster.send_signal(signal.SIGSTOP, *targets)
            time.sleep(self.random.choice([0.4, 4]))
            cluster.send_signal(signal.SIGCONT, *targets)
            return log_offset
        cluster.stop_replicas(*targets, signal_number=signal_number)
        next_offset = log_path.stat().st_size if replica_id in targets else log_offset
        cluster.start_replicas(*targets)
        return next_offset

    def run_round(self, fault):
        cluster = self.cluster
        victim = self.random.choice([cluster.wait_for_leader(), self.random.choice(cluster.ids)])
        copy, links = self.copy_disk(victim)
        time.sleep(self.random.uniform(0.5, 2))
        # A rollback with a reboot while all holders are down is the known issue LOSS-12.
        stopped_ids = cluster.ids if fault != "rollback_and_reboot" and self.random.random() < 0.4 else [victim]
        # Enough records for a snapshot, which the victim may need.
        if self.random.random() < 0.3:
            Session(cluster).append_records(20)
        print(f"{fault} at {victim}, with {stopped_ids} down")
        self.kill_running_replicas(*stopped_ids)
        self.damage_disk(victim, fault, copy, links)
        log_offset = cluster.get_log_path(victim).stat().st_size
        cluster.start_replicas(*stopped_ids)
        for _ in range(self.random.randint(1, 3)):
            with self.delay_fsyncs(victim) if self.random.random() < 0.5 else contextlib.nullcontext():
                log_offset = self.interrupt_start(victim, log_offset)
        cluster.wait_until_ready()
        wait_until(lambda: all(cluster.get_status(item).get("voter") for item in cluster.ids),
                   "five voters", 120)

    def test_interrupted_starts_stop_no_replica_and_keep_each_sale(self):
        cluster, session = self.cluster, Session(self.cluster)
        for index in range(EVENT_COUNT):
            session.create_event(f"gig{index}", SEAT_COUNT)
        memory = cluster.get_status("a-1")["memory"]
        require_condition(memory["inventory_bytes"] > memory["working_set_budget_bytes"], f"all events fit: {memory}")
        faults = [DISK_FAULTS[index % len(DISK_FAULTS)] for index in range(ROUND_COUNT)]
        self.random.shuffle(faults)
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            sales = [executor.submit(self.sell_seats, Session(cluster), random.Random(f"{SEED}-{index}"))
                     for index in range(WRITER_COUNT)]
            try:
                for fault in faults:
                    self.run_round(fault)
            finally:
                self.faults_ended.set()
        orders = sorted(order for sale in sales for order in sale.result())
        require_condition(len(orders) > 10 * ROUND_COUNT, f"only {len(orders)} orders were answered")
        for item in cluster.ids:
            self.assertEqual(sorted((f"gig{index}", order_id) for index in range(EVENT_COUNT)
                                    for order_id in cluster.list_order_ids(f"gig{index}", item)), orders, item)
            for text in ("IllegalStateException", "STATE_DAMAGE_FOUND"):
                self.assertEqual(cluster.find_log_lines(item, text), [])
