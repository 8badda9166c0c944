#!/usr/bin/env python3
"""B6: under constant load, an old and a new leader hand the leadership back and forth.

Tokyo reads one event with clock tokens, and Frankfurt writes to another. Frankfurt and London are upgraded.
The replication quorum is pinned to 3. --unpinned uses default settings, and Tokyo then sends a third of the writes.
--control sets `leases: true`, so that both builds have the same setting.
"""
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from mixed_cluster import *

IS_UNPINNED = "--unpinned" in sys.argv
DURATION_S = 200 if IS_UNPINNED else 50


def run_test():
    with TokenCluster(["leases=true"] * IS_CONTROL + ["replication_quorum=3"] * (not IS_UNPINNED)) as cluster:
        for region in ("frankfurt", "london"):
            cluster.replace_build(NEW, f"{region}-1", f"{region}-2")
        client = Client(cluster, "frankfurt-1")
        client.create_event()
        client.execute_write("/v1/events", event_id="gala", sections=[{"name": "a", "seats": 100}])
        stopped = threading.Event()

        def send_at_rate(rate, send_request):
            with ThreadPoolExecutor(100) as executor:
                start, sequence = time.monotonic(), 0
                while not stopped.wait(max(0, start + sequence / rate - time.monotonic())):
                    sequence += 1
                    executor.submit(send_request, sequence)

        def read_seats(_):
            cluster.send_get("tokyo-1", "/v1/events/gala/seats")

        def order_seat(writer, sequence):
            cluster.send_post(writer.replica, "/v1/events/gig/orders",
                              {"client_id": writer.client_id, "sequence": sequence, "buyer": "ada", "count": 1})
        streams = [(200, read_seats), (20 if IS_UNPINNED else 10, partial(order_seat, client))]
        if IS_UNPINNED:
            streams.append((10, partial(order_seat, Client(cluster, "tokyo-1"))))
        for arguments in streams:
            threading.Thread(target=send_at_rate, args=arguments, daemon=True).start()
        leaders, deadline = [], time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            if (leader := cluster.find_leader()) and [leader] != leaders[-1:]:
                leaders.append(leader)
                log_step("leader", leader, cluster.builds[leader], "term", cluster.get_status(leader).get("term"))
            time.sleep(0.3)
        print(cluster.read_with_retries("tokyo-1", "/v1/admin/explain").get("text"))
        stopped.set()
        move_count = sum(cluster.builds[first] != cluster.builds[second] for first, second in zip(leaders, leaders[1:]))
        if move_count >= 4:
            return f"{move_count} leader moves between the builds in {DURATION_S} s of constant load"


run_scenario(run_test)
