#!/usr/bin/env python3
"""O7, A13: `resendWrite` of a change that timed out without a ticket undoes a later change, and shifts an announcement.

The client is cut off for its timeout. In the control, the cut starts just after its tickets have arrived.
"""
import contextlib, socket, time

from harness import BASE_PORT, IS_CONTROL, require_condition, run_scenario
from tcp_proxy import TcpProxy


class CuttingProxy(TcpProxy):
    cut = False

    def _forward_bytes(self, number, source, destination, is_response):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and not (self.cut and not is_response and (not IS_CONTROL or b'"ticket"' in data)):
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def run_case(environment):
    environment.compile_java("ResentChange")
    cluster = environment.start_cluster()
    proxy = CuttingProxy(BASE_PORT + 50, cluster.get_endpoints("http").split(",")[0])
    client = environment.start_java("ResentChange", proxy.endpoint)
    client.read_until("ready")
    proxy.cut, start_time = True, time.monotonic()
    client.send_line()
    require_condition(client.read_until("first") == "[timeout, timeout]", "the changes did not time out")
    cluster.run_cli("controller", "resume")
    time.sleep(2)
    proxy.cut = False
    client.send_line()
    outcome = client.read_until("resend")
    client.read_until("resend")
    time.sleep(1)
    status = cluster.send_http("/v1/status")
    sales = next(value for name, value in status.items() if "announce" in name)
    print(status["policy"], sales)
    shift_s = time.monotonic() - start_time + next(value for name, value in sales[0].items() if name.endswith("_ms")) / 1000 - 600
    print(f"the sale is {shift_s:.1f} s late")
    violations = ["the earlier pause undid the later resume"] if outcome == "ok" and status["policy"]["paused"] else []
    return "; ".join(violations + ([f"the announcement is {shift_s:.0f} s late"] if shift_s > 5 else []))


run_scenario(run_case)
