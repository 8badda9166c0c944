"""Failures and stalls in a replica's system calls, which strace injects."""

import os
import shutil
import signal
import subprocess
import unittest
from pathlib import Path

from harness import INDEFINITE_OUTCOMES, Session, SystemTest, mark_slow, wait_until

SYNC_CALLS = "fsync,fdatasync"


@mark_slow
@unittest.skipUnless(shutil.which("strace"), "strace is not on the PATH")
class SystemCallTest(SystemTest):

    def setUp(self):
        super().setUp()
        self.cluster = self.start_cluster()
        self.leader = self.cluster.wait_for_leader()
        self.follower, self.other = (item for item in self.cluster.ids if item != self.leader)
        self.session = Session(self.cluster, self.leader)
        self.session.create_event()
        self.order_ids = [self.session.order_seat(0)]

    def inject_fault(self, calls, fault):
        """Alters the follower's calls until it exits. fault has the syntax of `strace -e inject`."""
        tracer = self.start_process(
            ["strace", "-f", "-o", self.directory / "trace", "-e", f"trace={calls}", "-e", f"inject={calls}:{fault}",
             "-p", str(self.cluster.processes[self.follower].pid)], stderr=subprocess.PIPE)
        first_line = tracer.stderr.readline()
        if "attached" not in first_line:
            self.skipTest(first_line)

    def assert_failure_acknowledges_nothing(self, calls, error_name):
        cluster = self.cluster
        # The follower is then part of every quorum.
        cluster.stop_replicas(self.other)
        self.order_ids.append(self.session.order_seat(1))
        self.inject_fault(calls, f"error={error_name}")
        order = {"client_id": self.session.client_id, "sequence": self.session.sequence + 1,
                 "buyer": "ada", "seats": [2]}
        response = cluster.send_request(self.leader, "POST", "/v1/events/gig/orders", order)
        self.assertIn(response["outcome"], INDEFINITE_OUTCOMES, response)
        self.assertNotEqual(cluster.processes[self.follower].wait(60), 0)
        cluster.start_replicas(self.follower, self.other)
        cluster.wait_until_ready()
        self.order_ids.append(self.session.order_seat(2))
        for item in cluster.ids:
            self.assertEqual(cluster.list_order_ids("gig", item), self.order_ids)

    def test_failed_fsync_acknowledges_nothing(self):
        self.assert_failure_acknowledges_nothing(SYNC_CALLS, "EIO")

    def test_failed_write_acknowledges_nothing(self):
        self.assert_failure_acknowledges_nothing("pwrite64", "ENOSPC")

    def test_backup_avoids_a_follower_whose_disk_hangs(self):
        cluster = self.cluster
        self.inject_fault(SYNC_CALLS, "delay_enter=600s")
        order_id = self.session.order_seat(1)
        wait_until(lambda: cluster.get_status(self.follower).get("ready") is False, "the follower's stall")
        endpoints = ",".join(cluster.get_address(item, "grpc") for item in (self.follower, self.other, self.leader))
        cluster.run_offline_command("backup", self.directory / "backup", "--endpoints", endpoints)
        entries = cluster.run_offline_command("log", "--backup", self.directory / "backup", "--json").stdout
        self.assertIn(f'"{order_id}"', entries)


@unittest.skipUnless(shutil.which("strace"), "strace is not on the PATH")
class PermitTest(SystemTest):

    def test_deletion_of_the_delivered_permit_is_durable(self):
        cluster = self.create_cluster(1)
        permit = cluster.get_configuration_path("a-1").resolve().with_name("bootstrap") / "permit"
        permit.parent.mkdir()
        permit.touch()
        trace = self.directory / "trace"
        cluster.command_prefixes["a-1"] = [
            "strace", "-f", "--seccomp-bpf", "-y", "-o", trace, "-e", f"trace=unlink,unlinkat,{SYNC_CALLS}"]
        cluster.start_replicas()
        tracer = cluster.processes["a-1"]
        try:
            cluster.wait_until_ready()
        finally:
            for child in Path(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read_text().split():
                os.kill(int(child), signal.SIGKILL)
        tracer.wait(30)

        calls = [line for line in trace.read_text().splitlines() if str(permit.parent) in line]
        self.assertRegex("\n".join(calls), "unlink.*\n.*fsync")
