#!/usr/bin/env python3
"""HANG-103: a gateway keeps a proxy that refuses most of its writes, because a few of its reads are answered.

The set-up is that of gateway_keeps_overloaded_proxy.py, with READER_COUNT readers at the gateway.
--control has no readers.
"""
import collections, contextlib, itertools, os, socket, threading, time

from fair_queue_proxy import FairQueueProxy
from harness import IS_CONTROL, Cluster, ReadProbe, SetupError, WriteProbe, encode_request, run_script, send_pipelined

UPLINK_MBIT_S = float(os.environ.get("UPLINK_MBIT_S", 5))
FAULT_DURATION_S = int(os.environ.get("FAULT_DURATION_S", 30))
WRITE_RATE = int(os.environ.get("WRITE_RATE", 1500))
CLIENT_ID_COUNT = int(os.environ.get("CLIENT_ID_COUNT", 100))
LEADER_ID, PROXY_ID, GATEWAY_ID = "tokyo-1", "virginia-1", "virginia-2"


def send_load(port, counts):
    """CLIENT_ID_COUNT client ids together append WRITE_RATE records of 900 bytes a second."""
    client_ids = [answer["client_id"] for answer in send_pipelined(port, [("/v1/clients", {})] * CLIENT_ID_COUNT)]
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
            time.sleep(max(0, start + number / WRITE_RATE - time.monotonic()))
        body = {"client_id": client_ids[number % CLIENT_ID_COUNT], "sequence": number // CLIENT_ID_COUNT + 1, "data": "AAAA" * 300}
        try:
            connections[number // 10 % len(connections)].sendall(encode_request("/v1/log", body))
        except OSError:
            return


def run_scenario():
    with Cluster([f"leader={LEADER_ID}", *os.environ.get("SETTINGS", "").split()]) as cluster:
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
        probes[GATEWAY_ID].interval_s = float(os.environ.get("WRITE_INTERVAL_S", 1))
        reader_count = 0 if IS_CONTROL else int(os.environ.get("READER_COUNT", 6))
        readers = [ReadProbe(cluster, GATEWAY_ID, "gig", 0.02, False) for _ in range(reader_count)]
        counts = collections.Counter()
        threading.Thread(target=send_load, args=(cluster.ports[PROXY_ID], counts), daemon=True).start()
        time.sleep(10)
        cluster.wait_until(lambda: cluster.get_status(GATEWAY_ID).get("leader") == LEADER_ID, f"{LEADER_ID} leads", 90)
        cluster.log_message(f"load before the faults: {dict(counts)}")
        uplink.is_limited = True
        time.sleep(float(os.environ.get("CUT_DELAY_S", 4)))
        cluster.inject_fault("cut", LEADER_ID, "--peers", GATEWAY_ID)
        start = time.monotonic()
        while time.monotonic() - start < FAULT_DURATION_S:
            time.sleep(5)
            status = cluster.get_status(GATEWAY_ID)
            cluster.log_message(f"leader {status.get('leader')}, proxy {status.get('proxy_target')}, load {dict(counts)}")
        end = time.monotonic()
        for kind, probe in (("writes", probes[GATEWAY_ID]), *(("reads", reader) for reader in readers)):
            print(GATEWAY_ID, kind, dict(collections.Counter(answer.get("reason", "ok") for *_, answer in probe.list_attempts(start, end))))
        gaps = {name: round(probe.compute_longest_gap(start, end), 1) for name, probe in probes.items()}
        cluster.print_statuses()
        if any(gap > 10 for name, gap in gaps.items() if name != GATEWAY_ID):
            raise SetupError(f"other gateways have write gaps too: {gaps}")
        return gaps[GATEWAY_ID] > 10, f"longest write gaps in {FAULT_DURATION_S} s at the 7 healthy gateways: {gaps}"


run_script(run_scenario)
