#!/usr/bin/env python3
"""An HTTP ChangeFeed never throws feed_unavailable without a quorum (J7).

Responses arrive in segments of 1,448 bytes, as on a network. The control has no proxy.
"""
import os, signal, socket, threading, time
from harness import BASE_PORT, IS_CONTROL, run_scenario


def forward_bytes(source, destination):
    try:
        while data := source.recv(1448):
            destination.sendall(data)
            time.sleep(0.002)
    except OSError:
        pass
    source.close()
    destination.close()


def accept_connections(listener, port):
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(("127.0.0.1", port))
        except OSError:
            client.close()
            continue
        for pair in [(client, server), (server, client)]:
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


def run_case(environment):
    environment.compile_java("ClientDriver")
    cluster = environment.start_cluster()
    cluster.execute_write("/v1/events", event_id="final", sections=[{"name": "floor", "seats": 100}])
    print("status bytes", len(str(cluster.send_http("/v1/status"))))
    endpoints = cluster.get_endpoints("http").split(",")
    if not IS_CONTROL:
        for index, endpoint in enumerate(list(endpoints)):
            listener = socket.create_server(("127.0.0.1", BASE_PORT + 150 + index))
            threading.Thread(target=accept_connections, args=(listener, int(endpoint.split(":")[1])), daemon=True).start()
            endpoints[index] = f"127.0.0.1:{BASE_PORT + 150 + index}"
    drivers = [environment.start_java("ClientDriver", ",".join(endpoints), "HTTP")]
    if os.environ.get("OLD_JARS"):
        environment.class_path = environment.get_path("classes") + ":" + os.environ["OLD_JARS"] + "/*"
        drivers.append(environment.start_java("ClientDriver", ",".join(endpoints), "HTTP"))
    for driver in drivers:
        driver.read_until("ready")
    for driver in drivers:
        driver.send_line("feed 50")
        driver.read_until("page")
    cluster.signal_replicas(signal.SIGKILL, [replica["id"] for replica in cluster.get_replicas()[1:]])
    failure_counts = [int(driver.read_until("entries", 70).split()[1]) for driver in drivers]
    return failure_counts[0] == 0 and "no feed_unavailable in about 48 s without a quorum"


run_scenario(run_case)
