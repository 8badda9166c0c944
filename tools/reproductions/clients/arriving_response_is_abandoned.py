#!/usr/bin/env python3
"""J1, J6: the Java client abandons a response that is still arriving after 8 s, if other responses arrive beside it.

All connections share one downlink, on which the page takes about 13 s. The client timeout is 45 s.
The client also makes READ_RATE (default 50) small reads a second. The control has four times the bandwidth.
TRANSPORTS lists the transports to run.
"""
import base64, contextlib, os, socket, threading, time

from harness import BASE_PORT, IS_CONTROL, run_scenario
from tcp_proxy import TcpProxy


class SharedDownlinkProxy(TcpProxy):
    lock, rate, next_time, sent_bytes = threading.Lock(), 1, 0, 0

    def _forward_bytes(self, number, source, destination, is_response):
        shared = SharedDownlinkProxy
        with contextlib.suppress(OSError):
            while data := source.recv(2800 if is_response else 65536):
                if is_response:
                    with shared.lock:
                        due_time = shared.next_time = max(shared.next_time, time.monotonic() - 0.005) + len(data) / shared.rate
                        shared.sent_bytes += len(data)
                    time.sleep(max(0, due_time - time.monotonic()))
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def run_case(environment):
    environment.compile_java("SlowDownload")
    cluster = environment.start_cluster()
    cluster.execute_write("/v1/events", event_id="e", sections=[{"name": "floor", "seats": 10}])
    for _ in range(30):
        cluster.execute_write("/v1/log", data=base64.b64encode(os.urandom(65536)).decode())
    proxies = {protocol: ",".join(SharedDownlinkProxy(BASE_PORT + offset + index, endpoint).endpoint
                                  for index, endpoint in enumerate(cluster.get_endpoints(protocol).split(",")))
               for protocol, offset in [("grpc", 50), ("http", 60)]}
    violations = []
    for transport in os.environ.get("TRANSPORTS", "HTTP").split(","):
        for read_rate in os.environ.get("READ_RATE", "50").split(","):
            SharedDownlinkProxy.rate, SharedDownlinkProxy.sent_bytes = 250_000 * (4 if IS_CONTROL else 1), 0
            client = environment.start_java("SlowDownload", proxies["http" if transport == "HTTP" else "grpc"], transport, read_rate)
            result = client.read_until("result", 90, echo=False)
            print(f"{transport}, {read_rate} reads/s: {result}; {SharedDownlinkProxy.sent_bytes} bytes downloaded")
            client.kill_process()
            if not result.startswith("ok"):
                violations.append(f"{transport} with {read_rate} reads/s: {result}")
    return "; ".join(violations)


if __name__ == "__main__":
    run_scenario(run_case)
