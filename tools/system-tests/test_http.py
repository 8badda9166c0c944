"""HTTP as bytes on a socket."""

import http.client
import json
import socket

from harness import Session, SystemTest


def encode_request(method, path, body="", headers="Host: localhost\r\n"):
    return f"{method} {path} HTTP/1.1\r\n{headers}Content-Length: {len(body)}\r\n\r\n{body}"


class HttpTest(SystemTest):

    def setUp(self):
        super().setUp()
        self.cluster = self.start_cluster(1)
        self.session = Session(self.cluster)
        self.session.create_event()

    def send_requests(self, *requests):
        """Pipelines the requests on one connection, and returns each status code and JSON body."""
        with socket.create_connection(("127.0.0.1", self.cluster.get_port("a-1", "http")), 30) as connection, \
                connection.makefile("rb") as reader:
            connection.sendall("".join(requests).encode())
            responses = []
            for _ in requests:
                status_code = int(reader.readline().split()[1])
                headers = http.client.parse_headers(reader)
                responses.append((status_code, json.loads(reader.read(int(headers["Content-Length"])))))
            return responses

    def encode_order(self, seat):
        self.session.sequence += 1
        return json.dumps({"client_id": self.session.client_id, "sequence": self.session.sequence,
                           "buyer": "ada", "seats": [seat]})

    def test_bad_requests_are_invalid(self):
        cases = {
            "repeated number": (400, encode_request("GET", "/v1/events/gig/seats?from=0&from=5")),
            "repeated string": (400, encode_request("GET", "/v1/log?event=&event=gig")),
            "GET with a body": (400, encode_request("GET", "/v1/events/gig/orders", '{"buyer":"ada"}')),
            "no Host": (400, encode_request("GET", "/v1/events", headers="")),
            "two Hosts": (400, encode_request("GET", "/v1/events", headers="Host: a\r\nHost: b\r\n")),
            "unpaired surrogate": (400, encode_request(
                "POST", "/v1/events/gig/orders", self.encode_order(0).replace("ada", "\\ud800"))),
            "long request line": (414, encode_request("GET", "/v1/log?event=" + "x" * 4096)),
            "large body": (413, encode_request("POST", "/v1/log", " " * ((1 << 20) + 1))),
        }
        for name, (expected_code, request) in cases.items():
            with self.subTest(name):
                [(status_code, response)] = self.send_requests(request)
                self.assertEqual((status_code, response["outcome"]), (expected_code, "invalid"))
        self.assertEqual(self.cluster.list_order_ids("gig"), [])

    def test_pipelined_requests_take_effect_in_order(self):
        requests = []
        for seat in range(20):
            read = encode_request("GET", f"/v1/events/gig/seats/{seat}")
            requests += [read, encode_request("POST", "/v1/events/gig/orders", self.encode_order(seat)), read]
        responses = [response for _, response in self.send_requests(*requests)]
        self.assertEqual([response["state"] for response in responses[0::3]], ["free"] * 20)
        self.assertEqual([response["order_id"] for response in responses[2::3]],
                         [response["order_id"] for response in responses[1::3]])

    def test_chunked_body_is_joined(self):
        chunks = "".join(f"1\r\n{character}\r\n" for character in self.encode_order(7))
        [(status_code, response)] = self.send_requests(
            "POST /v1/events/gig/orders HTTP/1.1\r\nHost: localhost\r\n"
            f"Transfer-Encoding: chunked\r\n\r\n{chunks}0\r\n\r\n")
        self.assertEqual((status_code, response["seats"]), (200, [7]))
