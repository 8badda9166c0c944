"""Large requests of a client whose uplink is slow."""

import contextlib
import socket
import threading
import time

from harness import BASE_PORT, SystemTest, mark_slow, run_sunlog
from java_program import JavaProgram

FIRST_PROXY_PORT = BASE_PORT + 50


class Uplink:
    """Paces the bytes of all connections that share it."""

    def __init__(self, bytes_per_second):
        self.bytes_per_second = bytes_per_second
        self.lock = threading.Lock()
        self.idle_time = 0

    def wait_for_transfer(self, byte_count):
        with self.lock:
            self.idle_time = max(self.idle_time, time.monotonic() - 0.02) + byte_count / self.bytes_per_second
            end_time = self.idle_time
        time.sleep(max(0, end_time - time.monotonic()))


def forward_bytes(source, destination, uplink):
    with contextlib.suppress(OSError):
        while data := source.recv(2800):
            if uplink:
                uplink.wait_for_transfer(len(data))
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_WR)


def forward_connection(client, target_port, uplink):
    with client, socket.create_connection(("127.0.0.1", target_port)) as server:
        responses = threading.Thread(target=forward_bytes, args=(server, client, None), daemon=True)
        responses.start()
        forward_bytes(client, server, uplink)
        responses.join()


def accept_connections(listener, target_port, get_uplink):
    with contextlib.suppress(OSError):
        while True:
            client = listener.accept()[0]
            threading.Thread(target=forward_connection, args=(client, target_port, get_uplink()), daemon=True).start()


@mark_slow
class SlowUplinkTest(SystemTest):

    def start_proxies(self, get_uplink, has_small_buffers):
        """Starts a cluster, and returns the endpoints of a proxy for each replica."""
        cluster, endpoints = self.start_cluster(), []
        for port, item in enumerate(cluster.ids, FIRST_PROXY_PORT):
            listener = self.enterContext(socket.create_server(("127.0.0.1", port)))
            if has_small_buffers:
                listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
                listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            threading.Thread(target=accept_connections, daemon=True,
                             args=(listener, cluster.get_port(item, "grpc"), get_uplink)).start()
            endpoints.append(f"127.0.0.1:{port}")
        return ",".join(endpoints)

    def test_upload_of_nine_seconds_is_not_abandoned_at_each_replica(self):
        endpoints = self.start_proxies(lambda: Uplink(40_000), has_small_buffers=False)
        for transport in ("STREAM", "GRPC"):
            self.assertEqual(JavaProgram(self, "LargeUpload", endpoints, transport).read_line("result"), "ok")

    def test_seat_map_is_uploaded_over_an_uplink_that_all_connections_share(self):
        uplink = Uplink(62_500)
        endpoints = self.start_proxies(lambda: uplink, has_small_buffers=True)
        path = self.directory / "map.csv"
        path.write_text("section,row,seat\n" + "".join(
            f"Floor,r{row},Floor seat {seat:04}\n" for row in range(100) for seat in range(1, 201)))
        result = run_sunlog("event", "create", "gig", "--map", path, "--total-seats", 20_000,
                            "--endpoints", endpoints, check=False)
        self.assertEqual(result.returncode, 0, result.stderr)
