"""OTHER-402: a client keeps its id while its cluster is created again under the same cluster_id."""

from harness import Session, SystemTest, expect_failure

FORMER_WRITE_COUNT = 30


class FormerClientIdTest(SystemTest):

    def setUp(self):
        super().setUp()
        former = self.start_cluster(replica_count=1, name="former")
        self.append_records(former, FORMER_WRITE_COUNT)
        self.order = {"client_id": Session(former).client_id, "sequence": 1, "buyer": "ada", "seats": [0]}
        former.kill_replicas()
        self.cluster = self.start_cluster(replica_count=1, name="new")
        Session(self.cluster).create_event()

    def append_records(self, cluster, record_count):
        session = Session(cluster)
        for _ in range(record_count):
            session.require_write("/v1/log", data="eA==")

    def assert_order_is_invalid(self):
        response = self.cluster.send_request("a-1", "POST", "/v1/events/gig/orders", self.order)
        self.assertEqual((response["outcome"], response.get("reason")), ("invalid", "invalid_client_id"))

    def test_id_beyond_the_log_is_invalid_and_not_expired(self):
        self.assert_order_is_invalid()

    @expect_failure("OTHER-402")
    def test_id_is_invalid_after_the_log_has_reached_its_index(self):
        self.append_records(self.cluster, 2 * FORMER_WRITE_COUNT)
        self.assert_order_is_invalid()
