#!/usr/bin/env python3
"""B4, A1, A7: an idle gateway keeps a proxy that answers every request with `overloaded`, although 6 other peers could serve it.

The two faulty replicas are those of HANG-33: the leader tokyo-1, which is cut from virginia-2, and virginia-1, whose
uplink is slower than its own clients' writes. Here those are small writes of many client ids.
--control isolates virginia-1 completely before the cut, which is the stronger fault.
"""
import collections, contextlib, itertools, os, socket, threading, time

from fair_queue_proxy import FairQueueProxy
from harness import IS_CONTROL, Cluster, ReadProbe, SetupError, WriteProbe, encode_request, run_script, send_pipelined

UPLINK_MBIT_S = float(os.environ.get("UPLINK_MBIT_S", 2))
FAULT_DURATION_S = int(os.environ.get("FAULT_DURATION_S", 30))
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 1000))
LEADER_ID, PROXY_ID, GATEWAY_ID = "tokyo-1", "virginia-1", "virginia-2"


def send_load(port, counts):
    """Each of CLIENT_COUNT client ids appends one record of 900 bytes a second."""
    client_ids = [answer["client_id"] for answer in send_pipelined(port, [("/v1/clients", {})] * CLIENT_COUNT)]
    connections = [socket.create_connection(("127.0.0.1", port)) for _ in range(60)]

    def count_answers(connection):
        with contextlib.suppress(OSError):
            while data := connection.recv(1 << 16):
                counts.update({word: data.count(f'"{word}"'.encode()) for word in ("ok", "overloaded", "timeout")})

    for connection in connections:
        threading.Thread(target=count_answers, args=(connection,), daemon=True).start()
    start = time.monotonic()
    for number in itertools.count():
        if number % 10 == 0:
            time.sleep(max(0, start + number / CLIENT_COUNT - time.monotonic()))
        body = {"client_id": client_ids[number % CLIENT_COUNT], "sequence": number // CLIENT_COUNT + 1, "data": "AAAA" * 300}
        try:
            connections[number // 10 % len(connections)].sendall(encode_request("/v1/log", body))
        except OSError:
            return


def run_scenario():
    with Cluster([f"leader={LEADER_ID}"]) as cluster:
        configuration, target_ports = cluster.read_configuration(PROXY_ID), {}
        for index, replica in enumerate(configuration["replicas"]):
            if replica["id"] != PROXY_ID:
                listen_port = int(os.environ["BASE_PORT"]) + 180 + index
                target_ports[listen_port] = int(replica["peer"].rsplit(":", 1)[1])
                replica["peer"] = f"127.0.0.1:{listen_port}"
        uplink = FairQueueProxy(target_ports, UPLINK_MBIT_S)
        cluster.restart_with_configuration(PROXY_ID, configuration)
        cluster.create_event(GATEWAY_ID, "gig")
        probes = {name: WriteProbe(cluster, name) for name in cluster.ids if name not in (LEADER_ID, PROXY_ID)}
        reads, counts = ReadProbe(cluster, GATEWAY_ID, "gig", 0.2, False), collections.Counter()
        threading.Thread(target=send_load, args=(cluster.ports[PROXY_ID], counts), daemon=True).start()
        time.sleep(10)
        cluster.wait_until(lambda: cluster.get_status(GATEWAY_ID).get("leader") == LEADER_ID, f"{LEADER_ID} leads", 90)
        cluster.log_message(f"load before the faults: {dict(counts)}")
        if IS_CONTROL:
            cluster.inject_fault("isolate", PROXY_ID)
        else:
            uplink.is_limited = True
        time.sleep(float(os.environ.get("CUT_DELAY_S", 4)))
        cluster.inject_fault("cut", LEADER_ID, "--peers", GATEWAY_ID)
        start = time.monotonic()
        while time.monotonic() - start < FAULT_DURATION_S:
            time.sleep(5)
            status = cluster.get_status(GATEWAY_ID)
            cluster.log_message(f"leader {status.get('leader')}, proxy {status.get('proxy_target')}, load {dict(counts)}")
        end = time.monotonic()
        for kind, probe in (("writes", probes[GATEWAY_ID]), ("reads", reads)):
            print(GATEWAY_ID, kind, dict(collections.Counter(answer.get("reason", "ok") for *_, answer in probe.list_attempts(start, end))))
        gaps = {name: round(probe.compute_longest_gap(start, end), 1) for name, probe in probes.items()}
        cluster.print_statuses()
        if any(gap > 10 for name, gap in gaps.items() if name != GATEWAY_ID):
            raise SetupError(f"other gateways have write gaps too: {gaps}")
        return gaps[GATEWAY_ID] > 10, f"longest write gaps in {FAULT_DURATION_S} s at the 7 healthy gateways: {gaps}"


run_script(run_scenario)
