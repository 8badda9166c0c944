"""File modes, mount points, full volumes and replaced disks on the real file system."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import Session, SystemTest, mark_slow, poll_until, require_condition, wait_until

# Makes file modes apply to root too.
WITHOUT_MODE_OVERRIDE = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)


def fill_volume(path):
    with open(path, "ab") as filler:
        subprocess.run(["cat", "/dev/zero"], stdout=filler, stderr=subprocess.DEVNULL, check=False)


class FileTest(SystemTest):

    def test_only_the_owner_can_read_data_files(self):
        cluster = self.start_cluster(1)
        session = Session(cluster)
        session.create_event()
        session.order_seat(1, buyer="ada@example.org")
        backup_path = self.directory / "backup"
        cluster.run_command("backup", backup_path, umask=0o022)
        cluster.stop_replicas()
        directory = cluster.get_data_directory("a-1")
        self.assertTrue(any(b"ada@example.org" in path.read_bytes() for path in directory.iterdir()))
        paths = [backup_path, directory, *directory.iterdir()]
        self.assertEqual([path for path in paths if path.stat().st_mode & 0o077], [])

    def test_replica_runs_only_with_its_runtime_directory(self):
        cluster = self.start_cluster(1)
        session = Session(cluster)
        session.create_event()
        order_id = session.order_seat(7)
        [runtime_directory] = (cluster.directory / "runtime").iterdir()
        runtime_directory.rename(self.directory / "deleted")
        wait_until(lambda: any(runtime_directory.glob("watermark-*")), "a new watermark")
        # The replica creates a missing directory again, so a file replaces its parent.
        runtime_directory.parent.rename(self.directory / "replaced")
        runtime_directory.parent.touch()
        self.assertEqual(cluster.processes["a-1"].wait(60), 1)
        self.assertTrue(cluster.find_log_lines("a-1", "cannot keep the rollback watermark"))
        cluster.start_replicas()
        self.assertEqual(cluster.processes["a-1"].wait(60), 1)
        runtime_directory.parent.unlink()
        runtime_directory.parent.mkdir()
        cluster.start_replicas()
        self.assertEqual(cluster.list_order_ids("gig"), [order_id])

    def test_volumes_vote_after_a_start_on_their_empty_mount_points(self):
        cluster = self.start_cluster()
        session = Session(cluster)
        session.create_event()
        order_id = session.order_seat(7)
        cluster.stop_replicas()
        directory = cluster.get_data_directory("a-2")
        volume = directory.rename(self.directory / "volume")
        cluster.start_replicas("a-1", "a-2")
        wait_until(lambda: all("term" in cluster.get_status(item) for item in ("a-1", "a-2")), "the starts")
        time.sleep(2)
        cluster.wipe_replicas("a-2")
        volume.rename(directory)
        cluster.start_replicas("a-2")
        self.assertEqual([order_id, session.order_seat(8)], cluster.list_order_ids("gig", "a-2"))

    @mark_slow
    def test_unopenable_feed_segments_stop_neither_the_replica_nor_its_feed(self):
        cluster = self.create_cluster()
        cluster.command_prefixes["a-3"] = WITHOUT_MODE_OVERRIDE
        cluster.start_replicas()
        cluster.wait_until_ready()
        session = Session(cluster)
        records = session.append_records(50)
        segments = sorted(cluster.get_data_directory("a-3").glob("feed-0*"))
        require_condition(len(segments) > 1, f"the feed has the segments {segments}")
        for segment in (segments[0], segments[-1]):
            segment.chmod(0)
        records |= session.append_records(2)
        self.assert_records(cluster, "a-3", records)
        self.assertEqual(cluster.stop_replicas("a-3"), [0])
        cluster.start_replicas("a-3")
        cluster.wait_until_ready()
        self.assert_records(cluster, "a-3", records)

    @mark_slow
    def test_backup_beside_an_unopenable_feed_segment_has_all_records(self):
        cluster = self.create_cluster()
        cluster.command_prefixes["a-3"] = WITHOUT_MODE_OVERRIDE
        cluster.start_replicas()
        cluster.wait_until_ready()
        records = Session(cluster).append_records(50)
        segments = sorted(cluster.get_data_directory("a-3").glob("feed-0*"))
        require_condition(len(segments) > 1, f"the feed has the segments {segments}")
        segments[0].chmod(0)
        backup_path = self.directory / "backup"
        cluster.run_offline_command("backup", backup_path, "--endpoints", cluster.get_address("a-3", "grpc"))
        lines = cluster.run_offline_command("log", "--backup", backup_path, "--json").stdout.splitlines()
        saved = {entry["index"]: entry["write"]["request"]["data"]
                 for entry in map(json.loads, lines) if "write" in entry}
        self.assertEqual([index for index, data in records.items() if saved.get(index) != data], [])

    @mark_slow
    def test_feed_survives_a_corrupt_snapshot_and_the_replacement_of_each_disk(self):
        cluster = self.start_cluster()
        cluster.kill_replicas("a-3")
        records = Session(cluster).append_records(50)
        cluster.start_replicas("a-3")
        cluster.wait_until_ready()
        cluster.kill_replicas("a-1")
        with open(max(cluster.get_data_directory("a-1").glob("snapshot-0*")), "r+b") as snapshot_file:
            os.pwrite(snapshot_file.fileno(), b"\xff", 9)
        cluster.start_replicas("a-1")
        cluster.wait_until_ready()
        for item in ("a-2", "a-1", "a-3"):
            cluster.wipe_replicas(item)
            cluster.start_replicas(item)
            cluster.wait_until_ready()
        for item in cluster.ids:
            self.assert_records(cluster, item, records)

    def mount_volume(self, cluster, replica_id, size_mib):
        """Gives the replica a tmpfs in a private mount namespace, and returns its path from here."""
        if subprocess.run(["unshare", "-Urm", "true"], check=False).returncode != 0:
            self.skipTest("`unshare -Urm` is not permitted")
        directory = cluster.get_data_directory(replica_id)
        directory.mkdir()
        holder = self.start_process(
            ["unshare", "-Urm", "sh", "-c",
             f'mount -t tmpfs -o size={size_mib}m,mode=700 tmpfs "$0" && echo && exec cat', directory],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        require_condition(holder.stdout.readline(), f"the mount of {directory} failed")
        cluster.command_prefixes[replica_id] = [
            "nsenter", "-U", "-m", "--preserve-credentials", "-t", str(holder.pid)]
        return Path(f"/proc/{holder.pid}/root{directory}")

    @mark_slow
    def test_replica_outlasts_a_nearly_full_volume_and_returns_after_a_full_one(self):
        cluster = self.create_cluster()
        volume = self.mount_volume(cluster, "a-3", 512)
        cluster.update_settings("a-1", log_retention="16MiB")
        cluster.update_settings("a-2", log_retention="1GiB")
        cluster.start_replicas()
        cluster.wait_until_ready()
        session = Session(cluster)
        records = session.append_records(300)
        filler_path = volume / "filler"
        with open(filler_path, "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(volume).free - (20 << 20))
        records |= session.append_records(100)
        self.assertTrue(cluster.is_running("a-3"))

        def fill_and_poll():
            fill_volume(filler_path)
            records.update(session.append_records(1))
            return cluster.processes["a-3"].poll()

        self.assertEqual(poll_until(fill_and_poll, 120), 1)
        self.assertTrue(cluster.find_log_lines("a-3", "is full; free space and restart"))
        filler_path.unlink()
        cluster.start_replicas("a-3")
        cluster.wait_until_ready()
        for item in cluster.ids:
            self.assert_records(cluster, item, records)
        cluster.run_command("backup", self.directory / "backup", timeout_s=300)
