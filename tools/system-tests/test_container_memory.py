"""Commands and replicas with the heap that the manual gives them in a container."""

import contextlib
import json
import os
import re
import resource
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import SecuredCluster, Session, SystemTest, mark_slow, require_condition, run_sunlog

NON_HEAP_MIB = 304
MAX_TLS_RECORD_BYTES = 16384
HELLO_BYTES = 16380
ORDERS_PER_SESSION = 500
SEATS_PER_ORDER = 500


def encode_tls_record(payload):
    return struct.pack(">BHH", 22, 0x301, len(payload)) + payload


def read_resident_mib(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return sum(map(int, re.findall(r"Rss(?:Anon|Shmem):\s+(\d+)", status))) // 1024


def sell_seats(cluster, event_id):
    """Pipelines the large orders of one new client id."""
    client_id = Session(cluster).client_id
    with (socket.create_connection(("127.0.0.1", cluster.get_port("a-1", "http")), 60) as connection,
          ThreadPoolExecutor(1) as pool):
        reading = pool.submit(connection.makefile("rb").read)
        for sequence in range(1, ORDERS_PER_SESSION + 1):
            body = json.dumps({"client_id": client_id, "sequence": sequence, "count": SEATS_PER_ORDER,
                               "buyer": os.urandom(125).hex(), "payment_reference": os.urandom(125).hex()})
            closing = "Connection: close\r\n" if sequence == ORDERS_PER_SESSION else ""
            connection.sendall(f"POST /v1/events/{event_id}/orders HTTP/1.1\r\nHost: localhost\r\n{closing}"
                               f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
    responses = reading.result()
    require_condition(responses.count(b'"outcome":"ok"') == ORDERS_PER_SESSION, f"the orders returned {responses[-300:]}")


@mark_slow
class ContainerMemoryTest(SystemTest):

    def assert_incomplete_handshakes_fit(self, listener):
        container_mib = 1024
        cluster = self.create_cluster(cluster_class=SecuredCluster)
        cluster.java_options = f"-Xmx{container_mib - NON_HEAP_MIB}m"
        cluster.install_files()
        cluster.start_replicas()
        cluster.wait_until_ready()
        # Ordinary use makes the heap resident.
        Session(cluster).append_records(16)
        for _ in range(15):
            cluster.read_feed("a-1")
        connection_cap = int(re.search(r"at most (\d+) connections", cluster.get_log_path("a-1").read_text())[1])
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        if descriptor_limit < connection_cap + 100:
            self.skipTest(f"{connection_cap} connections exceed the descriptor limit of {descriptor_limit}")
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
        hello = b"\x01" + HELLO_BYTES.to_bytes(3, "big") + bytes(HELLO_BYTES - 10)
        data = encode_tls_record(hello) + encode_tls_record(bytes(MAX_TLS_RECORD_BYTES))[:-1]
        pid, samples_mib = cluster.processes["a-1"].pid, []
        for index in range(connection_cap - 20):
            connection = self.enterContext(socket.create_connection(("127.0.0.1", cluster.get_port("a-1", listener)), 20))
            # The replica closes the connections that exceed its budget.
            with contextlib.suppress(ConnectionError):
                connection.sendall(data)
            if index % 100 == 0:
                samples_mib.append(read_resident_mib(pid))
                time.sleep(0.03)
        for _ in range(10):
            time.sleep(0.3)
            samples_mib.append(read_resident_mib(pid))
        self.assertTrue(cluster.is_running("a-1"))
        self.assertEqual(cluster.find_log_lines("a-1", "OutOf"), [])
        self.assertLessEqual(max(samples_mib), container_mib)

    def test_incomplete_handshakes_at_the_http_port_fit_the_container(self):
        self.assert_incomplete_handshakes_fit("http")

    def test_incomplete_handshakes_at_the_grpc_port_fit_the_container(self):
        self.assert_incomplete_handshakes_fit("grpc")

    def test_offline_backup_of_a_full_working_set_fits_the_container(self):
        container_mib = 1792
        cluster = self.create_cluster(1, settings={"log_retention": "32MiB"})
        cluster.java_options = f"-Xmx{container_mib - NON_HEAP_MIB}m"
        cluster.start_replicas()
        cluster.wait_until_ready()
        session, session_count = Session(cluster), 4

        def has_room():
            memory = cluster.get_status("a-1")["memory"]
            return memory["inventory_bytes"] < memory["working_set_budget_bytes"]

        with ThreadPoolExecutor(session_count) as pool:
            while has_room():
                require_condition(session.sequence < 100, "100 events do not fill the budget")
                event_id = f"gig{session.sequence}"
                session.create_event(event_id, session_count * ORDERS_PER_SESSION * SEATS_PER_ORDER)
                list(pool.map(sell_seats, [cluster] * session_count, [event_id] * session_count))
        cluster.stop_replicas()
        result = run_sunlog("backup", self.directory / "sale.backup", "--config", cluster.get_configuration_path("a-1"),
                            check=False, timeout_s=300,
                            env=dict(cluster.environment, SUNLOG_JAVA_OPTIONS=f"-XX:MaxRAM={container_mib}m"))
        self.assertEqual(result.returncode, 0, result.stderr)
