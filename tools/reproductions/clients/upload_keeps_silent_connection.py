#!/usr/bin/env python3
"""J1, J6: a connection that falls silent during an upload is not replaced, so small sales wait and time out on it.

One TCP connection becomes silent after 100 kB of a 600 kB CreateEvent. All replicas and new connections work.
CASES lists TRANSPORT:ENDPOINT_COUNT:CONNECTIONS_PER_REPLICA. The control silences no connection.
"""
import contextlib, os, socket, time

from harness import BASE_PORT, IS_CONTROL, run_scenario
from tcp_proxy import TcpProxy


class SilencingProxy(TcpProxy):
    armed = False

    def _forward_bytes(self, number, source, destination, is_response):
        byte_count = 0
        with contextlib.suppress(OSError):
            while data := source.recv(8192):
                byte_count += len(data)
                if not is_response and byte_count > 100_000 and SilencingProxy.armed:
                    SilencingProxy.armed = False
                    self.silent_connections.add(number)
                if number not in self.silent_connections:
                    destination.sendall(data)
                    time.sleep(0 if is_response else len(data) / 1_250_000)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def run_case(environment):
    environment.compile_java("SalesBesideUpload")
    cluster = environment.start_cluster()
    cluster.execute_write("/v1/events", event_id="e", sections=[{"name": "floor", "seats": 100000}])
    proxies = {protocol: [SilencingProxy(BASE_PORT + offset + index, endpoint).endpoint
                          for index, endpoint in enumerate(cluster.get_endpoints(protocol).split(","))]
               for protocol, offset in [("grpc", 50), ("http", 60)]}
    violations = []
    for index, case in enumerate(os.environ.get("CASES", "STREAM:1:1,STREAM:3:8,STREAM:3:8").split(",")):
        transport, endpoint_count, connection_count = case.split(":")
        SilencingProxy.armed = not IS_CONTROL
        endpoints = ",".join(proxies["http" if transport == "HTTP" else "grpc"][:int(endpoint_count)])
        result = environment.start_java("SalesBesideUpload", endpoints, transport, connection_count, f"e{index}").read_until("result", echo=False)
        print(f"{case}: {result}")
        if int(result.split()[0]) > 10_000:
            violations.append(f"{case}: a sale waited {result.split()[0]} ms")
    return "; ".join(violations)


run_scenario(run_case)
