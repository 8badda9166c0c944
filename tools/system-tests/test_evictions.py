"""Resends of writes whose sessions are evicted, under a seeded sequence of faults."""

import os
import random
import time

from harness import SystemTest, mark_slow
from java_program import JavaProgram
from local_cluster import LocalCluster

SEED = int(os.environ.get("SEED", "1"))
FAULT_COUNT = 12
FAULT_INTERVAL_S = 6
FAULT_DURATIONS_S = (0.5, 3, 5)


@mark_slow
class EvictionTest(SystemTest):

    def test_no_resend_runs_twice_or_after_its_session_has_expired(self):
        # This heap keeps 32,768 client ids and 8 MiB of results.
        cluster = LocalCluster(self.directory / "local", "regions: {a: 3}\nrtt_ms: {}\n", java_options="-Xmx256m")
        self.addCleanup(cluster.stop_cluster)
        load = JavaProgram(self, "EvictionLoad", cluster.get_client_options()[1], java_options=["-Xmx3g"])
        load.read_line("started")
        generator = random.Random(SEED)
        for _ in range(FAULT_COUNT):
            time.sleep(FAULT_INTERVAL_S)
            target = generator.choice(cluster.ids)
            action, repair = generator.choice([("kill", ["restart", target]), ("kill", ["restart", target]),
                                               ("pause", ["resume", target]), ("isolate", ["heal"])])
            cluster.inject_fault(action, target)
            time.sleep(generator.choice(FAULT_DURATIONS_S))
            cluster.inject_fault(*repair)
        load.send_line("stop")
        summary = load.read_line("finished", 400)
        self.assertNotIn("VIOLATION", summary)
        self.assertIn("session_expired", summary, "no session was evicted")
