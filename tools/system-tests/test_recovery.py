"""`sunlog recover`, `backup` and `restore` after kills and lost disks."""

import contextlib
import json
import re
import shutil
import sqlite3
import subprocess
import sys
import time

from harness import SUNLOG, Session, SystemTest, mark_slow, wait_until


class RecoveryTest(SystemTest):

    def recover_from_replica(self, cluster, survivor):
        cluster.kill_replicas()
        cluster.wipe_replicas(*(item for item in cluster.ids if item != survivor))
        cluster.start_replicas()
        cluster.confirm_recovery()

    def restore_backup(self, backup_path, name):
        """Returns a stopped cluster in which a-1 has the backup."""
        cluster = self.create_cluster(name=name, cluster_id=name)
        cluster.run_offline_command("restore", backup_path, "--config", cluster.get_configuration_path("a-1"))
        return cluster

    def test_recovery_keeps_the_sales_from_just_before_a_kill(self):
        # With a-3 down, both other disks have every acknowledged sale.
        for is_leader in (True, False):
            with self.subTest(is_leader=is_leader):
                cluster = self.start_cluster(name=f"leader-{is_leader}")
                cluster.stop_replicas("a-3")
                leader = cluster.wait_for_leader("a-1", "a-2")
                survivor = next(item for item in ("a-1", "a-2") if (item == leader) == is_leader)
                session = Session(cluster, leader)
                session.create_event()
                order_ids = [session.order_seat(seat) for seat in range(100)]
                self.recover_from_replica(cluster, survivor)
                self.assertEqual(cluster.list_order_ids("gig"), order_ids)
                cluster.kill_replicas()

    def test_consumer_of_the_warehouse_guide_follows_a_recovery(self):
        """WRONG-485. The test applies the guide's remedy for `entries_lost`."""
        guide = (SUNLOG.parent / "docs/guides/warehouse.md").read_text()
        source = re.search(r"<<'END'\n(.*?)\nEND", guide, re.DOTALL)[1]
        path = self.directory / "warehouse.db"
        database = self.enterContext(contextlib.closing(sqlite3.connect(path, 30, isolation_level=None)))
        cluster = self.start_cluster()

        def consume_through(index):
            """Returns the consumer's error output, which is empty if it has passed index."""
            consumer = self.start_process(
                [sys.executable, "-c", source, path, "http://" + cluster.get_address("a-1", "http")],
                stderr=subprocess.PIPE)
            wait_until(lambda: database.execute("SELECT 1 FROM sqlite_master WHERE name = 'sold'").fetchall(),
                       "the consumer's tables")
            wait_until(lambda: consumer.poll() is not None
                       or database.execute("SELECT 1 FROM position WHERE next_index > ?", [index]).fetchall(),
                       f"the consumer to pass index {index}")
            consumer.kill()
            return consumer.communicate()[1]

        session = Session(cluster)
        session.create_event()
        kept_id = session.order_seat(1)
        cluster.read_resource("/v1/events/gig/seats/1", "a-3")
        cluster.stop_replicas("a-3")
        consume_through(int(session.order_seat(2)[1:]))
        self.recover_from_replica(cluster, "a-3")
        later_id = Session(cluster).order_seat(3)

        gap = json.loads(consume_through(int(later_id[1:])))
        self.assertEqual(gap["reason"], "entries_lost")
        database.execute("DELETE FROM sold WHERE CAST(substr(order_id, 2) AS INTEGER) > ?",
                         [gap["entries"][0]["recovery"]["last_kept_index"]])
        database.execute("UPDATE position SET next_index = ?", [gap["next_index"]])

        self.assertEqual(consume_through(int(later_id[1:])), "")
        self.assertEqual(database.execute("SELECT seat, order_id FROM sold ORDER BY seat").fetchall(),
                         [(1, kept_id), (3, later_id)])

    def test_restore_after_a_recovery_reissues_no_order_id(self):
        cluster = self.start_cluster()
        session = Session(cluster)
        session.create_event()
        kept_id = session.order_seat(0)
        cluster.run_command("backup", self.directory / "backup")
        lost_ids = [session.order_seat(1)]
        self.recover_from_replica(cluster, cluster.wait_for_leader())
        session = Session(cluster)
        lost_ids += [session.order_seat(seat) for seat in range(2, 50)]
        cluster.kill_replicas()
        restored = self.restore_backup(self.directory / "backup", "restored")
        restored.start_replicas()
        restored.wait_until_ready()
        session = Session(restored)
        new_ids = [session.order_seat(seat) for seat in range(1, 100)]
        self.assertEqual(set(new_ids) & set(lost_ids), set())
        self.assertEqual(restored.list_order_ids("gig"), [kept_id, *new_ids])

    @mark_slow
    def test_second_restore_remembers_the_indexes_that_the_first_lost(self):
        cluster = self.start_cluster()
        is_lost_by_index = {}
        for name in ("first", "second"):
            session = Session(cluster)
            is_lost_by_index[session.require_write("/v1/log", data="AA==")["index"]] = False
            cluster.run_command("backup", self.directory / f"{name}.backup")
            is_lost_by_index[session.require_write("/v1/log", data="AA==")["index"]] = True
            cluster.kill_replicas()
            cluster = self.restore_backup(self.directory / f"{name}.backup", name)
            cluster.start_replicas()
            cluster.wait_until_ready()
        for item in cluster.ids:
            for index, is_lost in is_lost_by_index.items():
                page = cluster.read_resource(f"/v1/log?limit=1&from={index}", item)
                self.assertEqual((page.get("reason"), "lost_after" in page), ("log_compacted", is_lost), page)

    @mark_slow
    def test_recovery_keeps_the_sales_after_a_clone_has_used_the_runtime_directory(self):
        cluster = self.start_cluster()
        session = Session(cluster)
        session.create_event()
        order_id = session.order_seat(7)
        cluster.kill_replicas()
        clone = self.create_cluster(name="clone")
        clone.environment = cluster.environment
        shutil.copytree(cluster.directory / "data", clone.directory / "data", dirs_exist_ok=True)
        clone.start_replicas()
        clone.wait_until_ready()
        Session(clone).order_seat(8)
        clone.stop_replicas()
        cluster.start_replicas()
        wait_until(lambda: all(cluster.find_log_lines(item, "this replica had reached index")
                               for item in cluster.ids), "the reports of a rollback")
        cluster.confirm_recovery()
        self.assertEqual(cluster.list_order_ids("gig"), [order_id])

    @mark_slow
    def test_restored_hold_keeps_its_time_while_the_replica_waits_for_its_peers(self):
        cluster = self.start_cluster()
        session = Session(cluster)
        session.create_event()
        hold_id = session.require_write("/v1/events/gig/holds", buyer="ada", seats=[0], ttl_s=60)["hold_id"]
        cluster.run_command("backup", self.directory / "backup")
        remaining_s = cluster.read_resource("/v1/events/gig/holds/" + hold_id)["expires_in_s"]
        cluster.kill_replicas()
        restored = self.restore_backup(self.directory / "backup", "restored")
        restored.start_replicas("a-1")
        wait_until(lambda: "term" in restored.get_status("a-1"), "the start of a-1")
        time.sleep(45)
        restored.start_replicas("a-2", "a-3")
        restored.wait_until_ready()
        hold = restored.read_resource("/v1/events/gig/holds/" + hold_id)
        self.assertGreaterEqual(hold.get("expires_in_s", 0), remaining_s - 15, hold)
