"""Replicas that are stopped, killed and paused."""

import json
import signal

from harness import INDEFINITE_OUTCOMES, Session, SystemTest


class SignalTest(SystemTest):

    def test_sigterm_and_sigint_drain_the_leader(self):
        cluster = self.start_cluster()
        Session(cluster).create_event()
        order_ids = []
        for seat, signal_number in enumerate((signal.SIGTERM, signal.SIGINT)):
            leader = cluster.wait_for_leader()
            self.assertEqual(cluster.stop_replicas(leader, signal_number=signal_number), [0])
            survivor = next(item for item in cluster.ids if item != leader)
            order_ids.append(Session(cluster, survivor).order_seat(seat))
            cluster.start_replicas(leader)
            cluster.wait_until_ready()
            self.assertEqual(cluster.list_order_ids("gig", leader), order_ids)

    def test_sigkill_of_all_replicas_keeps_orders_and_results(self):
        cluster = self.start_cluster()
        session = Session(cluster)
        session.create_event()
        order_ids = [session.order_seat(seat) for seat in range(50)]
        cluster.kill_replicas()
        cluster.start_replicas()
        for item in cluster.ids:
            resent = cluster.resend_request(item, "POST", "/v1/events/gig/orders", session.last_body)
            self.assertEqual(resent["order_id"], order_ids[-1])
            self.assertEqual(cluster.list_order_ids("gig", item), order_ids)

    def test_paused_leader_answers_no_stale_read(self):
        cluster = self.start_cluster()
        leader = cluster.wait_for_leader()
        Session(cluster, leader).create_event()
        path = "/v1/events/gig/seats/7"
        connection = cluster.open_connection(leader, 30)
        self.addCleanup(connection.close)
        connection.request("GET", path)
        self.assertIn(b'"free"', connection.getresponse().read())
        cluster.send_signal(signal.SIGSTOP, leader)
        successor = cluster.wait_for_leader(*(item for item in cluster.ids if item != leader))
        order_id = Session(cluster, successor).order_seat(7)
        # The request is in the socket before the old leader can hear of its successor.
        connection.request("GET", path)
        cluster.send_signal(signal.SIGCONT, leader)
        response = json.load(connection.getresponse())
        if response["outcome"] in INDEFINITE_OUTCOMES:
            response = cluster.read_resource(path, leader)
        self.assertEqual(response.get("order_id"), order_id, response)
