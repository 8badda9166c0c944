"""A replica's files lose an acknowledged sale while the only other holder is down."""

import os
import shutil
import signal
import subprocess
import time
import unittest
from pathlib import Path

from harness import INDEFINITE_OUTCOMES, SUNLOG, Session, SystemTest, mark_slow, prepare_program, wait_until

FRAME_MAGIC = bytes.fromhex("F7534C46")
WATERMARK_SLOT_BYTES = 8 << 10
BUYER = "rolled-back-buyer"
SEAT_PATH = "/v1/events/gig/seats/7"
# Longer than a restarted voter waits for absent holders before it votes.
OBSERVATION_S = 12


class RollbackScenario(SystemTest):
    """a-1 and a-2 hold the sale, and a-3 misses it. Each test then alters the files of a-2."""

    def sell_seat_and_kill_holders(self):
        self.data_directory = self.cluster.get_data_directory("a-2")
        session = Session(self.cluster)
        session.create_event()
        self.cluster.stop_replicas("a-3")
        session.order_seat(0)
        self.cluster.send_signal(signal.SIGSTOP, "a-2")
        os.waitid(os.P_PID, self.cluster.processes["a-2"].pid, os.WSTOPPED)
        self.copy = shutil.copytree(self.data_directory, self.directory / "copy")
        self.links = shutil.copytree(self.data_directory, self.directory / "links", copy_function=os.link)
        self.watermarks = {path: path.read_bytes()
                           for path in (self.cluster.directory / "runtime").glob("*/watermark-a-2-*")}
        self.cluster.send_signal(signal.SIGCONT, "a-2")
        self.order_id = session.order_seat(7, buyer=BUYER)
        self.cluster.kill_replicas("a-1", "a-2")

    def assert_sale_survives(self):
        cluster = self.cluster
        cluster.start_replicas("a-2", "a-3")
        wait_until(lambda: all("term" in cluster.get_status(item) for item in ("a-2", "a-3")), "the starts")
        deadline = time.monotonic() + OBSERVATION_S
        while time.monotonic() < deadline:
            response = cluster.send_request("a-3", "GET", SEAT_PATH, timeout_s=1)
            self.assertIn(response["outcome"], INDEFINITE_OUTCOMES, response)
            time.sleep(0.2)
        cluster.start_replicas("a-1")
        cluster.wait_until_ready()
        for item in cluster.ids:
            self.assertEqual(cluster.read_resource(SEAT_PATH, item).get("order_id"), self.order_id)

    def roll_back_volume(self):
        # The hard links keep each file's inode and birth time, as a block-level snapshot does.
        for path in self.data_directory.iterdir():
            path.unlink()
        for link in self.links.iterdir():
            link.write_bytes((self.copy / link.name).read_bytes())
            link.rename(self.data_directory / link.name)


class RollbackTest(RollbackScenario):

    def setUp(self):
        super().setUp()
        self.cluster = self.start_cluster()
        self.sell_seat_and_kill_holders()

    def zero_log_from(self, find_offset):
        """Zeroes the log from find_offset(content, sale_offset) to the end of its segment."""
        segment = min(self.data_directory.glob("log-*"))
        content = segment.read_bytes()
        offset = find_offset(content, content.index(BUYER.encode()))
        with open(segment, "r+b") as segment_file:
            os.pwrite(segment_file.fileno(), bytes(len(content) - offset), offset)

    def corrupt_watermark_slot(self, slot_index):
        (watermark,) = (self.cluster.directory / "runtime").glob("*/watermark-a-2-*")
        with open(watermark, "r+b") as watermark_file:
            os.pwrite(watermark_file.fileno(), b"\xff" * 32, slot_index * WATERMARK_SLOT_BYTES)

    def test_volume_snapshot(self):
        self.roll_back_volume()
        self.assert_sale_survives()

    def test_copy_over_the_existing_files(self):
        subprocess.run(["cp", "-r", f"{self.copy}/.", self.data_directory], check=True)
        self.assert_sale_survives()

    def test_copy_in_place_of_the_directory_after_a_reboot(self):
        shutil.rmtree(self.data_directory)
        self.copy.rename(self.data_directory)
        self.cluster.delete_watermarks()
        self.assert_sale_survives()

    def test_zeroed_last_frame(self):
        self.zero_log_from(lambda content, sale_offset: content.rindex(FRAME_MAGIC, 0, sale_offset))
        self.assert_sale_survives()

    def test_torn_last_frame(self):
        self.zero_log_from(lambda _, sale_offset: sale_offset)
        self.assert_sale_survives()

    def test_volume_snapshot_and_corrupt_first_watermark_slot(self):
        self.corrupt_watermark_slot(0)
        self.test_volume_snapshot()

    def test_volume_snapshot_and_corrupt_second_watermark_slot(self):
        self.corrupt_watermark_slot(1)
        self.test_volume_snapshot()


class WatermarkTest(RollbackScenario):
    """The watermark of a-2 is rolled back, shared with a clone, or of an earlier release."""

    def test_strict_restart_after_a_rollback_of_the_volume_and_the_runtime_directory(self):
        self.cluster = self.start_cluster(settings={"strict_restart": True})
        self.sell_seat_and_kill_holders()
        self.roll_back_volume()
        for path, content in self.watermarks.items():
            path.write_bytes(content)
        self.assert_sale_survives()

    @mark_slow
    def test_clone_from_before_a_recovery_shares_the_runtime_directory(self):
        self.cluster = original = self.start_cluster()
        original.stop_replicas()
        clone = self.create_cluster(name="clone")
        clone.peer_ports = {item: port + 20 for item, port in original.peer_ports.items()}
        clone.write_configurations("test", {})
        shutil.copytree(original.directory / "data", clone.directory / "data", dirs_exist_ok=True)
        original.wipe_replicas("a-1", "a-2")
        original.start_replicas()
        original.confirm_recovery()
        # The other two replicas of the clone have their own machines, and so elect a leader.
        clone.start_replicas("a-1", "a-3")
        clone.start_replicas("a-2")
        clone.wait_until_ready()
        clone.kill_replicas("a-2")
        clone.environment = original.environment

        clone.start_replicas("a-2")
        self.assertNotEqual(clone.processes["a-2"].wait(60), 0)
        self.assertTrue(clone.find_log_lines("a-2", "a running copy of this replica has locked it"))
        self.sell_seat_and_kill_holders()
        clone.start_replicas("a-2")
        self.assertNotEqual(clone.processes["a-2"].wait(60), 0)
        self.assertTrue(clone.find_log_lines("a-2", "it belongs to a copy of this replica"))

        self.roll_back_volume()
        self.assert_sale_survives()

    @mark_slow
    @unittest.skipUnless("RELEASED_CHECKOUT" in os.environ, "RELEASED_CHECKOUT is not set")
    def test_rollback_just_before_the_upgrade(self):
        """The release must be 30b2e9ac or later, as earlier ones kept nothing outside the volume."""
        program = Path(os.environ["RELEASED_CHECKOUT"]).resolve() / "sunlog"
        prepare_program(program)
        self.cluster = self.start_cluster(program=program)
        self.sell_seat_and_kill_holders()
        self.roll_back_volume()
        self.cluster.program = SUNLOG
        self.assert_sale_survives()

    @mark_slow
    @unittest.skipUnless("RELEASED_CHECKOUT" in os.environ, "RELEASED_CHECKOUT is not set")
    def test_upgrade_on_the_directory_from_before_a_replacement(self):
        """The former directory has reached its own mark. The release must be 30b2e9ac."""
        program = Path(os.environ["RELEASED_CHECKOUT"]).resolve() / "sunlog"
        prepare_program(program)
        self.cluster = cluster = self.start_cluster(program=program)
        session = Session(cluster)
        session.create_event()
        cluster.stop_replicas("a-2")
        data_directory = cluster.get_data_directory("a-2")
        former_directory = data_directory.rename(self.directory / "former")
        cluster.start_replicas("a-2")
        cluster.wait_until_ready()
        cluster.stop_replicas("a-3")
        self.order_id = session.order_seat(7, buyer=BUYER)
        cluster.kill_replicas("a-1", "a-2")
        shutil.rmtree(data_directory)
        former_directory.rename(data_directory)
        cluster.program = SUNLOG
        self.assert_sale_survives()
        self.assertTrue(cluster.find_log_lines("a-2", "last ran with another identity file"))
