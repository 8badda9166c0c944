"""The commands with failing output files, closed pipes and Ctrl-C."""

import json
import resource
import signal
import subprocess
import time

from harness import SUNLOG, Session, SystemTest, poll_until, wait_until

ORDER_COUNT = 300


def limit_file_size():
    resource.setrlimit(resource.RLIMIT_FSIZE, (65536, 65536))


class CommandLineTest(SystemTest):

    def setUp(self):
        super().setUp()
        self.cluster = self.start_cluster(1)
        self.session = Session(self.cluster)
        self.session.create_event()

    def start_command(self, *arguments):
        return self.start_process([SUNLOG, *arguments, *self.cluster.get_client_options()],
                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def test_truncated_output_fails_the_command(self):
        for seat in range(ORDER_COUNT):
            self.session.order_seat(seat, payment_reference="p" * 250)
        for arguments in (["order", "list", "gig", "--limit", 1000], ["log", "--event", "gig"]):
            with self.subTest(arguments):
                output = self.cluster.run_command(*arguments, "--json").stdout
                self.assertEqual(output.count("p" * 250), ORDER_COUNT)
                with open(self.directory / "output", "w") as output_file:
                    result = self.cluster.run_command(*arguments, "--json", check=False,
                                                      stdout=output_file, preexec_fn=limit_file_size)
                self.assertEqual(result.returncode, 1)
                self.assertIn("output", result.stderr)

    def test_output_to_a_full_device_fails_the_command(self):
        with open("/dev/full", "w") as output_file:
            result = self.cluster.run_command("event", "get", "gig", check=False, stdout=output_file)
        self.assertEqual(result.returncode, 1)
        self.assertIn("output", result.stderr)

    def test_closed_pipe_ends_log_follow(self):
        command = self.start_command("log", "--follow", "--json")
        self.assertIn("index", json.loads(command.stdout.readline()))
        command.stdout.close()

        def append_and_poll():
            self.session.require_write("/v1/log", data="A" * 400)
            return command.poll()

        self.assertEqual(poll_until(append_and_poll, 30), 1)

    def test_interrupted_write_prints_its_result_or_its_client_id(self):
        for delay_ms in range(0, 120, 20):
            with self.subTest(delay_ms=delay_ms):
                buyer = f"buyer-{delay_ms}"
                command = self.start_command("order", "create", "gig", "--buyer", buyer,
                                             "--count", "1", "--json")
                path = "/v1/events/gig/orders?buyer=" + buyer
                [order] = wait_until(lambda: self.cluster.read_resource(path)["orders"],
                                     "the order", interval_s=0.002)
                time.sleep(delay_ms / 1000)
                command.send_signal(signal.SIGINT)
                self.assertRegex(command.communicate(timeout=30)[0],
                                 f'"{order["order_id"]}"|--client-id')

    def test_json_option_prints_one_line_for_each_failure(self):
        result = self.cluster.run_command("seat", "block", "gig", "--section", "flor", "--json",
                                          check=False)
        self.assertEqual((result.returncode, json.loads(result.stdout)["outcome"]), (1, "invalid"))
        self.cluster.send_signal(signal.SIGSTOP)
        result = self.cluster.run_command("controller", "pause", "--timeout", 1, "--json", check=False)
        self.assertEqual((result.returncode, json.loads(result.stdout)["outcome"]), (1, "unknown"))
