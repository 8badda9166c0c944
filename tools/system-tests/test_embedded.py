"""Bursts of large commands and results against the real heaps of three embedded replicas."""

from harness import BASE_PORT, SystemTest, expect_failure, mark_slow, require_condition
from java_program import JavaProgram

MAX_WAIT_MS = 10_000


@mark_slow
class EmbeddedTest(SystemTest):

    def start_replicas(self, heap, *java_options):
        ports = [BASE_PORT + index for index in range(3)]
        replicas = [JavaProgram(self, "EmbeddedCounter", self.directory / f"data-{index}", index, *ports,
                                java_options=[f"-Xmx{heap}", "-XX:+ExitOnOutOfMemoryError", *java_options],
                                environment={"SUNLOG_RUNTIME_DIRECTORY": str(self.directory)})
                    for index in range(3)]
        for replica in replicas:
            replica.read_line("ready")
        return replicas

    def run_bursts(self, replica, session_count, command_count, command_bytes, result_bytes):
        """Returns the outcomes of each session."""
        for _ in range(session_count):
            replica.send_line(f"burst {command_count} {command_bytes} {result_bytes}")
        return [replica.read_line("burst", 300) for _ in range(session_count)]

    def read_counts(self, replicas):
        for replica in replicas:
            replica.send_line("count")
        return [replica.read_line("count") for replica in replicas]

    def assert_sessions_succeed(self, session_count, command_count):
        replicas = self.start_replicas("512m")
        self.assertEqual(self.run_bursts(replicas[1], 1, 2000, 8, 24), ["{ok=2000}"])
        for _ in range(3):
            self.assertEqual(self.run_bursts(replicas[1], session_count, command_count, 50_000, 50_000),
                             [f"{{ok={command_count}}}"] * session_count)
        self.assertEqual(self.read_counts(replicas), [str(2000 + 3 * session_count * command_count)] * 3)

    def test_pipelined_large_commands_of_one_session_do_not_expire(self):
        self.assert_sessions_succeed(1, 1000)

    def test_pipelined_large_commands_of_several_sessions_do_not_expire(self):
        self.assert_sessions_succeed(16, 200)

    def test_large_results_stop_no_replica_and_no_restart(self):
        replicas = self.start_replicas("2g")
        # Ordinary load opens the leader's execution window.
        self.run_bursts(replicas[0], 1, 30_000, 8, 8)
        self.run_bursts(replicas[0], 1, 1000, 8, 1_000_000)
        count = int(self.read_counts(replicas)[0])
        self.assertGreater(count, 30_000)
        for replica in replicas:
            replica.process.kill()
            replica.process.wait()
        replicas = self.start_replicas("2g")
        self.assertEqual(self.run_bursts(replicas[0], 1, 1, 8, 8), ["{ok=1}"])
        self.assertGreater(min(map(int, self.read_counts(replicas))), count)

    def test_large_results_with_an_estimate_do_not_stop_the_client_of_another_replica(self):
        self.check_wait_beside_large_results("-DnanosPerResultByte=10")

    @expect_failure("HANG-375")
    def test_large_results_without_an_estimate_do_not_stop_the_client_of_another_replica(self):
        self.check_wait_beside_large_results()

    def check_wait_beside_large_results(self, *java_options):
        replicas = self.start_replicas("3g", *java_options)
        replicas[1].send_line("probe")
        self.run_bursts(replicas[0], 1, 60_000, 8, 24)
        self.run_bursts(replicas[0], 4, 1000, 8, 1_000_000)
        counts = self.read_counts([replicas[0], replicas[2]])
        require_condition(min(map(int, counts)) > 60_000, f"the command counts are {counts}")
        replicas[1].send_line("stop")
        # A request that times out prints its exception instead of the wait.
        wait_ms = replicas[1].read_line("probe")
        self.assertTrue(wait_ms.isdigit() and int(wait_ms) <= MAX_WAIT_MS, f"the longest wait in ms: {wait_ms}")
