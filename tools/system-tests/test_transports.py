"""The Java client's HTTP transport against its gRPC transport, on random requests."""

import os

from harness import Session, SystemTest, mark_slow
from java_program import JavaProgram

SEED = int(os.environ.get("SEED", "1"))
REQUEST_COUNT = 20_000


@mark_slow
class TransportTest(SystemTest):

    def test_http_and_grpc_give_equal_responses(self):
        cluster = self.start_cluster(1)
        Session(cluster).create_event("gig")
        program = JavaProgram(self, "TransportComparison", cluster.get_address("a-1", "http"),
                              cluster.get_address("a-1", "grpc"), SEED, REQUEST_COUNT)
        self.assertNotRegex(program.read_line("successes", 600), r"=0\b", "an operation never succeeded")
        self.assertEqual(program.read_line("differences"), "0")
