#!/usr/bin/env python3
"""`sunlog event create --map` times out on a healthy cluster, although its upload needs a fraction of the timeout (J1, J6).

All connections share one uplink. RATES lists its bytes per second. The control has a hundred times that bandwidth.
CLIS lists the launchers to compare.
"""
import contextlib, os, socket, threading, time

from harness import BASE_PORT, IS_CONTROL, run_command, run_scenario
from tcp_proxy import TcpProxy


class SharedUplinkProxy(TcpProxy):
    lock, rate, next_time, sent_bytes = threading.Lock(), 1, 0, 0

    def _forward_bytes(self, number, source, destination, is_response):
        shared = SharedUplinkProxy
        with contextlib.suppress(OSError):
            while data := source.recv(65536 if is_response else 2800):
                if not is_response:
                    with shared.lock:
                        due_time = shared.next_time = max(shared.next_time, time.monotonic() - 0.02) + len(data) / shared.rate
                        shared.sent_bytes += len(data)
                    time.sleep(max(0, due_time - time.monotonic()))
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def run_case(environment):
    endpoints = environment.start_cluster().get_endpoints().split(",")
    proxies = [SharedUplinkProxy(BASE_PORT + 50 + index, endpoint) for index, endpoint in enumerate(endpoints)]
    for proxy in proxies:
        proxy.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        proxy.listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    with open(environment.get_path("map.csv"), "w") as file:
        file.write("section,row,seat\n" + "".join(f"Floor,r{row},Floor seat {seat:04}\n" for row in range(100) for seat in range(1, 201)))
    violations, event_count = [], 0
    for rate in map(int, os.environ.get("RATES", "62500").split(",")):
        for cli in os.environ.get("CLIS", "./sunlog").split(","):
            SharedUplinkProxy.rate, SharedUplinkProxy.sent_bytes = rate * (100 if IS_CONTROL else 1), 0
            start_time, event_count = time.monotonic(), event_count + 1
            result = run_command(cli, "event", "create", f"e{event_count}", "--map", file.name, "--endpoints", ",".join(proxy.endpoint for proxy in proxies), check=False)
            print(f"{cli} at {rate} B/s: exit code {result.returncode} after {time.monotonic() - start_time:.1f} s and {SharedUplinkProxy.sent_bytes} bytes {result.stderr.strip()[:200]}")
            if result.returncode == 1:
                violations.append(f"{cli} failed at {rate} B/s")
            SharedUplinkProxy.rate = 10**8
            time.sleep(1)
    return "; ".join(violations)


run_scenario(run_case)
