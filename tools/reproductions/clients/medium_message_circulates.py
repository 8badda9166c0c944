#!/usr/bin/env python3
"""J1, J6: on a slow link to a healthy cluster, commands time out although their bytes need 1 to 4 s of the 15 s.

DIRECTIONS lists "upload" (`event create --map` of 30 kB) and "download" (`seat list` of 100 kB).
All connections share the link. RATES lists its bytes per second. The control has the same link, but names only one replica.
"""
import contextlib, os, socket, threading, time

from harness import BASE_PORT, IS_CONTROL, run_command, run_scenario
from tcp_proxy import TcpProxy


class SharedLinkProxy(TcpProxy):
    lock, rate, next_time, sent_bytes, limits_responses = threading.Lock(), 1, 0, 0, False

    def _forward_bytes(self, number, source, destination, is_response):
        shared = SharedLinkProxy
        with contextlib.suppress(OSError):
            while data := source.recv(1400):
                if is_response == shared.limits_responses:
                    with shared.lock:
                        due_time = shared.next_time = max(shared.next_time, time.monotonic() - 0.02) + len(data) / shared.rate
                        shared.sent_bytes += len(data)
                    time.sleep(max(0, due_time - time.monotonic()))
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def run_case(environment):
    cluster = environment.start_cluster()
    cluster.execute_write("/v1/events", event_id="arena", sections=[{"name": "floor", "seats": 100000}])
    endpoints = [SharedLinkProxy(BASE_PORT + 50 + index, endpoint).endpoint
                 for index, endpoint in enumerate(cluster.get_endpoints().split(","))][:1 if IS_CONTROL else 3]
    with open(environment.get_path("map.csv"), "w") as file:
        file.write("section,row,seat\n" + "".join(f"Floor,r{row},B{seat}\n" for row in range(int(os.environ.get("ROW_COUNT", 120))) for seat in range(1, 51)))
    violations, event_count = [], 0
    for direction in os.environ.get("DIRECTIONS", "upload,download").split(","):
        for rate in map(int, os.environ.get("RATES", "32000").split(",")):
            SharedLinkProxy.rate, SharedLinkProxy.sent_bytes, SharedLinkProxy.limits_responses = rate, 0, direction == "download"
            start_time, event_count = time.monotonic(), event_count + 1
            arguments = ["event", "create", f"e{event_count}", "--map", file.name] if direction == "upload" else ["seat", "list", "arena", "--count", 100000]
            result = run_command("./sunlog", *arguments, "--endpoints", ",".join(endpoints), check=False)
            print(f"{direction} at {rate} B/s: exit code {result.returncode} after {time.monotonic() - start_time:.1f} s and {SharedLinkProxy.sent_bytes} bytes {result.stderr.strip()[:170]}")
            if result.returncode == 1:
                violations.append(f"the {direction} failed at {rate} B/s")
            SharedLinkProxy.rate = 10**8
            time.sleep(1)
    return "; ".join(violations)


run_scenario(run_case)
