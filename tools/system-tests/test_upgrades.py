"""Upgrades from the build in RELEASED_CHECKOUT, by the procedure of docs/operations/upgrades.md and with faults.

REPLICA_COUNT (default 3) sets the cluster's size, and SEED the times of the kills.
"""

import concurrent.futures
import contextlib
import itertools
import os
import random
import shutil
import threading
import time
import unittest
from pathlib import Path

from harness import (SUNLOG, Session, SystemTest, mark_slow, prepare_program, require_condition,
                     wait_until)

RELEASED_PROGRAM = Path(os.environ.get("RELEASED_CHECKOUT", "")).resolve() / "sunlog"
REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", "3"))
GENERATOR = random.Random(int(os.environ.get("SEED", "1")))
MAX_WRITE_GAP_S = 10
# An earlier release does not run beside this one.
MIN_PROTOCOL = 4
SEAT_COUNT = 1_000_000
# For this long an absent replica may have the start of a truncated feed, so a read of it is unknown.
ABSENCE_TIMEOUT_S = 300


class Writer:
    """Buys the seats of its own event in order."""

    def __init__(self, cluster, index):
        self.event_id = f"event-{index}"
        self.session = Session(cluster, cluster.ids[index % len(cluster.ids)])
        self.session.create_event(self.event_id, SEAT_COUNT)
        self.order_ids = []
        self.acknowledgement_times = []

    def buy_seats(self, stop_event):
        while not stop_event.is_set():
            self.order_ids.append(self.session.order_seat(len(self.order_ids), self.event_id))
            self.acknowledgement_times.append(time.monotonic())


def start_new_release(cluster, *replica_ids):
    cluster.program = SUNLOG
    cluster.start_replicas(*replica_ids)


def supports_rolling_restart(cluster):
    return cluster.get_status("a-1").get("versions", {}).get("protocol", 0) >= MIN_PROTOCOL


def list_openings(cluster):
    """Returns the Unix times of the announced sales."""
    status = cluster.get_status(cluster.wait_for_leader())
    return [time.time() + item["opens_in_ms"] / 1000 for item in status.get("announcements", [])]


@mark_slow
@unittest.skipUnless("RELEASED_CHECKOUT" in os.environ, "RELEASED_CHECKOUT is not set")
class UpgradeTest(SystemTest):

    @classmethod
    def setUpClass(cls):
        prepare_program(RELEASED_PROGRAM)

    def start_release(self, **options):
        return self.start_cluster(REPLICA_COUNT, RELEASED_PROGRAM, **options)

    @contextlib.contextmanager
    def run_writers(self, cluster, writer_count):
        """Loads the cluster until it is ready after the block, and then checks the orders."""
        writers = [Writer(cluster, index) for index in range(writer_count)]
        stop_event = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(writer_count) as pool:
            futures = [pool.submit(writer.buy_seats, stop_event) for writer in writers]
            try:
                time.sleep(GENERATOR.uniform(1, 3))
                yield writers
                cluster.wait_until_ready()
                time.sleep(2)
            finally:
                stop_event.set()
            for future in futures:
                future.result()
        for writer in writers:
            self.assertEqual(cluster.list_order_ids(writer.event_id), writer.order_ids)
        results = [entry["write"]["result"] for entry in cluster.read_feed("a-1") if "write" in entry]
        self.assertEqual(
            sorted(result["order_id"] for result in results if "order_id" in result),
            sorted(order_id for writer in writers for order_id in writer.order_ids))

    @contextlib.contextmanager
    def check_upgrade(self):
        """Yields a loaded cluster that a-2 leads. Its orders, results and policy must survive."""
        cluster = self.start_release()
        session = Session(cluster)
        index = session.create_event("resent")["index"]
        cluster.send_change("policy", paused=True, read_strategy="quorum", leader="a-2")
        cluster.wait_for_leader("a-2")
        status = cluster.get_status("a-2")
        pins = {key: value for key, value in status["policy"].items() if value}
        require_condition(pins.get("pinned_leader") == "a-2", f"the pins are {pins}")
        old_openings = []
        # Releases before protocol 3 do not store announcements.
        if status.get("versions", {}).get("protocol", 0) >= 3:
            cluster.send_change("announce", region="a", delay_ms=3_600_000)
            old_openings = wait_until(lambda: list_openings(cluster), "the announcement")
        with self.run_writers(cluster, 3):
            yield cluster
        policy = cluster.get_status("a-1")["policy"]
        self.assertEqual(policy, policy | pins)
        for item in cluster.ids:
            self.assertEqual(cluster.get_status(item)["policy"], policy)
            resent = cluster.resend_request(item, "POST", "/v1/events", session.last_body)
            self.assertEqual((resent["outcome"], resent["index"]), ("ok", index))
        for opening, old_opening in zip(list_openings(cluster), old_openings, strict=True):
            self.assertAlmostEqual(opening, old_opening, delta=2)

    def test_documented_procedure(self):
        cluster = self.start_release()
        with self.run_writers(cluster, 2 * REPLICA_COUNT) as writers:
            time.sleep(8)
            cluster.run_command("backup", self.directory / "backup")
            cluster.stop_replicas()
            start_new_release(cluster)
        gap_s = max(later - earlier for writer in writers
                    for earlier, later in itertools.pairwise(writer.acknowledgement_times))
        print(f"longest write gap: {gap_s:.1f} s")
        self.assertLess(gap_s, MAX_WRITE_GAP_S)

    def test_rolling_restart(self):
        with self.check_upgrade() as cluster:
            rolling = supports_rolling_restart(cluster)
            for replica_ids in [[item] for item in cluster.ids] if rolling else [cluster.ids]:
                cluster.stop_replicas(*replica_ids)
                start_new_release(cluster, *replica_ids)
                cluster.wait_until_ready()
        wait_until(lambda: cluster.get_status("a-1")["versions"]["protocol"] > MIN_PROTOCOL, "the new protocol")

    def test_old_release_refuses_the_directory_and_its_peers(self):
        cluster = self.start_release()
        rolling = supports_rolling_restart(cluster)
        cluster.stop_replicas()
        start_new_release(cluster)
        cluster.wait_until_ready()
        cluster.stop_replicas("a-3")
        cluster.program = RELEASED_PROGRAM
        cluster.start_replicas("a-3")
        self.assertEqual(cluster.processes["a-3"].wait(60), 1)
        self.assertTrue(cluster.find_log_lines("a-3", "has format version"))
        cluster.wipe_replicas("a-3")
        cluster.start_replicas("a-3")
        if rolling:
            self.assertEqual(cluster.processes["a-3"].wait(60), 1)
        else:
            for item in ("a-3", "a-1"):
                wait_until(lambda: cluster.find_log_lines(item, "protocol versions"), f"a refusal at {item}")
        self.assertFalse(cluster.get_status("a-3").get("ready"))
        cluster.stop_replicas("a-3")
        start_new_release(cluster, "a-3")
        cluster.wait_until_ready()

    def test_return_to_the_old_release_on_an_empty_directory(self):
        with self.check_upgrade() as cluster:
            if not supports_rolling_restart(cluster):
                self.skipTest("the release does not run beside this one")
            for item in ("a-2", "a-3"):
                cluster.stop_replicas(item)
                start_new_release(cluster, item)
                cluster.wait_until_ready()
            cluster.program = RELEASED_PROGRAM
            for item in ("a-3", "a-2"):
                cluster.stop_replicas(item)
                cluster.wipe_replicas(item)
                cluster.start_replicas(item)
                cluster.wait_until_ready()

    def test_kill_of_the_old_release(self):
        with self.check_upgrade() as cluster:
            cluster.kill_replicas()
            start_new_release(cluster)

    def test_kills_of_the_first_starts(self):
        with self.check_upgrade() as cluster:
            cluster.stop_replicas()
            identity_path = cluster.get_data_directory("a-2") / "identity"
            old_time = identity_path.stat().st_mtime
            start_new_release(cluster)
            wait_until(lambda: identity_path.stat().st_mtime != old_time, "a new identity", interval_s=0.001)
            for max_delay_s in (0.05, 0.5, 1.5):
                time.sleep(GENERATOR.uniform(0, max_delay_s))
                cluster.kill_replicas()
                cluster.start_replicas()
                wait_until(lambda: "term" in cluster.get_status("a-2"), "a status", interval_s=0.02)

    def test_late_return_of_the_old_leader(self):
        with self.check_upgrade() as cluster:
            other_ids = [item for item in cluster.ids if item != "a-2"]
            cluster.stop_replicas("a-2")
            time.sleep(3)
            cluster.stop_replicas(*other_ids)
            start_new_release(cluster, *other_ids)
            Session(cluster).create_event("without-a-2")
            cluster.start_replicas("a-2")

    def test_emptied_directory_of_the_old_leader(self):
        with self.check_upgrade() as cluster:
            cluster.kill_replicas()
            cluster.wipe_replicas("a-2")
            start_new_release(cluster)

    def test_both_releases_at_the_same_time(self):
        with self.check_upgrade() as cluster:
            for item in GENERATOR.sample(cluster.ids, len(cluster.ids)):
                cluster.stop_replicas(item)
                start_new_release(cluster, item)
                wait_until(lambda: "term" in cluster.get_status(item), "a status")
                time.sleep(2)

    def test_other_settings_in_one_file(self):
        with self.check_upgrade() as cluster:
            cluster.stop_replicas()
            cluster.update_settings("a-3", replication_quorum=min(3, REPLICA_COUNT - 1))
            start_new_release(cluster)

    def write_orders(self, name, order_count):
        """Returns a stopped cluster of the release, and its order ids."""
        cluster = self.start_release(name=name)
        session = Session(cluster)
        session.create_event()
        order_ids = [session.order_seat(seat, buyer=name) for seat in range(order_count)]
        cluster.stop_replicas()
        return cluster, order_ids

    def check_foreign_directory(self, foreign_order_count):
        foreign, _ = self.write_orders("foreign", foreign_order_count)
        cluster, order_ids = self.write_orders("own", 20)
        shutil.rmtree(cluster.get_data_directory("a-1"))
        foreign.get_data_directory("a-1").rename(cluster.get_data_directory("a-1"))
        # A watermark would also expose the shorter log.
        cluster.delete_watermarks()
        start_new_release(cluster)
        cluster.wait_until_ready(*cluster.ids[1:])
        cluster.processes["a-1"].wait(60)
        self.assertTrue(cluster.find_log_lines("a-1", "fenced"))
        cluster.wipe_replicas("a-1")
        cluster.start_replicas("a-1")
        cluster.wait_until_ready()
        for item in cluster.ids:
            orders = cluster.read_resource("/v1/events/gig/orders", item)["orders"]
            self.assertEqual([(order["order_id"], order["buyer"]) for order in orders],
                             [(order_id, "own") for order_id in order_ids])

    def test_shorter_log_of_another_cluster_is_fenced(self):
        self.check_foreign_directory(10)

    def test_longer_log_of_another_cluster_is_fenced(self):
        self.check_foreign_directory(40)

    def upgrade_truncated_feed_without_the_last_replica(self, cluster):
        """Returns the appended records. It also runs with cffc894, which did not record its truncations."""
        session = Session(cluster)
        session.create_event()
        records = session.append_records(44)
        wait_until(lambda: cluster.read_resource("/v1/log?from=1&limit=1").get("reason") == "log_compacted",
                   "the feed's truncation")
        cluster.stop_replicas()
        # The default retention is larger, so the missing entries would be within it.
        cluster.write_configurations("test", {})
        started_ids = cluster.ids[:-1]
        start_new_release(cluster, *started_ids)
        cluster.wait_until_ready(*started_ids)
        session.order_seat(7)
        return records

    def test_truncated_feed_is_served_and_backed_up_within_20_s_while_a_replica_is_down(self):
        cluster = self.start_release(settings={"log_retention": "16MiB"})
        if cluster.get_status("a-1").get("versions", {}).get("protocol", 0) >= MIN_PROTOCOL:
            self.skipTest("only the releases before 0.1.0 lack a retention index")
        self.upgrade_truncated_feed_without_the_last_replica(cluster)
        time.sleep(20)
        outcomes = [cluster.send_request(item, "GET", "/v1/log?limit=1")["outcome"] for item in cluster.ids[:-1]]
        backup = cluster.run_command("backup", self.directory / "sale.backup", check=False)
        self.assertEqual((set(outcomes), backup.returncode), ({"ok"}, 0), backup.stderr)

    def test_truncated_feed_is_served_and_backed_up_while_a_replica_is_down(self):
        cluster = self.start_release(settings={"log_retention": "16MiB"})
        records = self.upgrade_truncated_feed_without_the_last_replica(cluster)
        started_ids = cluster.ids[:-1]
        deadline = time.monotonic() + ABSENCE_TIMEOUT_S + MAX_WRITE_GAP_S
        cluster.run_command("backup", self.directory / "partial.backup", "--feed-from", max(records))

        def read_first_page(replica_id):
            page = cluster.send_request(replica_id, "GET", "/v1/log?limit=1")
            return page["outcome"] != "unknown" and page

        for item in started_ids:
            page = wait_until(lambda: read_first_page(item), f"the first page at {item}", deadline - time.monotonic())
            self.assertEqual(page["outcome"], "ok", page)
            self.assert_records(cluster, item, {index: data for index, data in records.items()
                                                if index >= page["entries"][0]["index"]})
        cluster.run_command("backup", self.directory / "sale.backup")

    def test_largest_retention_keeps_its_records_for_all_replicas(self):
        cluster = self.create_cluster(settings={"log_retention": "8MiB"})
        cluster.update_settings("a-3", log_retention="32MiB")
        cluster.program = RELEASED_PROGRAM
        cluster.start_replicas()
        cluster.wait_until_ready()

        def append_and_list_first_indexes(size_mib):
            records.update(Session(cluster).append_records(size_mib))
            time.sleep(3)
            return [cluster.read_resource("/v1/log?limit=1", item)["entries"][0]["index"]
                    for item in cluster.ids]

        records = {}
        small_index, _, large_index = append_and_list_first_indexes(40)
        require_condition(1 < large_index < small_index, f"the feeds start at {large_index}, {small_index}")
        cluster.stop_replicas()
        start_new_release(cluster, "a-1", "a-2")
        cluster.wait_until_ready("a-1", "a-2")
        page = cluster.send_request("a-1", "GET", f"/v1/log?limit=1&from={large_index}", timeout_s=20)
        self.assertEqual(page["outcome"], "unknown", page)
        cluster.start_replicas("a-3")
        cluster.wait_until_ready()
        for item in cluster.ids:
            self.assert_records(cluster, item, {index: data for index, data in records.items()
                                                if index >= large_index})
        first_indexes = append_and_list_first_indexes(16)
        self.assertEqual(first_indexes, [first_indexes[0]] * 3)
        self.assertGreater(first_indexes[0], large_index)
        for item in cluster.ids:
            feed = cluster.get_status(item)["feed"]
            self.assertLessEqual(feed["size_bytes"], feed["size_limit_bytes"] * 9 // 8)
        cluster.run_command("backup", self.directory / "backup")
        cluster.stop_replicas()
        cluster.run_offline_command("log", "--limit", 1, "--data-directory", cluster.get_data_directory("a-3"))
