#!/usr/bin/env python3
"""Resets connections, and kills, pauses, isolates and moves leaders under load, without any rollback.

Fails if a replica flags itself or exits, a read is stale, an order is lost, or 7 replicas need over 10 s for a write.
Needs 300 ports. SEED and DURATION_S select the run. --control: no faults.
"""
import asyncio
import itertools
import random

from harness import *

DURATION_S = int(os.environ.get("DURATION_S", 300))


class ResettingProxies:
    def __init__(self, cluster):
        self.loop, self.connections = asyncio.new_event_loop(), {}
        ports = itertools.count(int(os.environ["BASE_PORT"]) + 200)
        for source in cluster.ids:
            members = json.loads(cluster.get_configuration_path(source).read_text())["replicas"]
            for member in members:
                if member["id"] != source:
                    port, link = next(ports), (source, member["id"], int(member["peer"].rsplit(":", 1)[1]))
                    member["peer"] = f"127.0.0.1:{port}"
                    self.loop.run_until_complete(asyncio.start_server(
                        lambda reader, writer, link=link: self.handle_connection(reader, writer, link), "127.0.0.1", port))
            cluster.update_configuration(source, replicas=members)
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def handle_connection(self, reader, writer, link):
        async def copy_bytes(source, target):
            try:
                while (chunk := await source.read(65536)) and not target.is_closing():
                    target.write(chunk)
            finally:
                target.close()
        try:
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", link[2])
        except OSError:
            return writer.close()
        self.connections[writer, target_writer] = (link, asyncio.current_task())
        await asyncio.gather(copy_bytes(reader, target_writer), copy_bytes(target_reader, writer), return_exceptions=True)
        del self.connections[writer, target_writer]

    def reset_connections(self, replica, probability):
        def abort_transports():
            for writers, (link, _) in list(self.connections.items()):
                if (replica is None or replica in link) and random.random() < probability:
                    for writer in writers:
                        writer.transport.abort()
        self.loop.call_soon_threadsafe(abort_transports)


def run_test():
    generator = random.Random(int(os.environ.get("SEED", 1)))
    with Cluster() as cluster:
        cluster.kill_replicas(*cluster.ids)
        proxies = ResettingProxies(cluster)
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        Client(cluster, "tokyo-1").execute_write("/v1/events", event_id="gig", sections=[{"name": "a", "seats": 10**6}])
        seats, orders, violations, stopped = itertools.count(), [], [], threading.Event()
        write_times = dict.fromkeys(cluster.ids, 0)

        def run_client(client):
            for sequence in itertools.count(1):
                if stopped.wait(0.03):
                    return
                seat, start_time = next(seats), time.monotonic()
                order = cluster.send_request(client.replica, "/v1/events/gig/orders", {
                    "client_id": client.client_id, "sequence": sequence, "buyer": f"b{seat}", "seats": [seat]}, 1.5)
                if order["outcome"] == "ok":
                    orders.append((seat, order["order_id"]))
                    write_times[client.replica] = max(write_times[client.replica], start_time)
                elif order.get("reason") == "session_expired":
                    client = Client(cluster, client.replica)
                if orders and sequence % 2:
                    seat, order_id = orders[-1]
                    read = cluster.send_request(client.replica, f"/v1/events/gig/seats/{seat}", timeout_s=1.5)
                    if read["outcome"] == "ok" and read.get("order_id") != order_id:
                        violations.append(f"stale read of {order_id} at {client.replica}: {read}")

        def await_writes(kind, excluded):
            start_time = time.monotonic()
            poll_until(lambda: all(write_times[replica] > start_time for replica in cluster.ids if replica not in excluded), 40)
            log_step(kind, excluded, f"writes after {time.monotonic() - start_time:.1f} s")
            if time.monotonic() - start_time > 10:
                violations.append(f"{kind} of {excluded}: writes after {time.monotonic() - start_time:.1f} s")

        for client in [Client(cluster, replica) for replica in cluster.ids * 3]:
            threading.Thread(target=run_client, args=(client,), daemon=True).start()
        deadline = time.monotonic() + DURATION_S
        while time.monotonic() < deadline and all(map(cluster.is_running, cluster.ids)):
            kind = "none" if IS_CONTROL else generator.choice(["reset", "reset", "reset", "kill", "kill3", "pause", "isolate"])
            leader, target = cluster.find_leader() or "tokyo-1", generator.choice(cluster.ids)
            victims = list({generator.choice([leader, leader, target]), generator.choice(cluster.ids)})
            threading.Thread(target=cluster.send_request, args=(leader, "/v1/admin/leader", {"replica_id": target})).start()
            time.sleep(generator.random() * 0.3)
            if kind == "reset":
                for _ in range(generator.randint(1, 8)):
                    proxies.reset_connections(generator.choice([None, leader, target]), generator.choice([0.2, 0.5, 1]))
                    time.sleep(generator.random() * 0.5)
            elif kind.startswith("kill"):
                restarted = generator.sample(sorted(set(cluster.ids) - set(victims)), 2) if kind == "kill3" else []
                cluster.kill_replicas(*victims, *restarted)
                cluster.start_replicas(*restarted)
                wait_until(lambda: all("role" in cluster.get_status(replica) for replica in restarted), 60, "the start")
                proxies.reset_connections(None, 0.3)
                await_writes(kind, victims)
                cluster.start_replicas(*victims)
                poll_until(lambda: all("role" in cluster.get_status(replica) for replica in victims), 30)
            elif kind == "pause":
                cluster.send_signal(signal.SIGSTOP, *victims)
                proxies.reset_connections(victims[0], 0.5)
                await_writes(kind, victims)
                cluster.send_signal(signal.SIGCONT, *victims)
            elif kind == "isolate":
                cluster.inject_link_fault("isolate", *victims, *generator.choice([[], ["--one-way"]]))
                await_writes(kind, victims)
                cluster.inject_link_fault("heal")
                proxies.reset_connections(victims[0], 0.5)
            await_writes(f"end of {kind}", [])
        stopped.set()
        violations += [f"{replica} has exited" for replica in cluster.ids if not cluster.is_running(replica)]
        for replica in cluster.ids:
            for text in ('"DISK_FLAGGED"', "DISK_COPY", "reverted with", "lost committed", '"level":"error"'):
                violations += cluster.find_log_lines(replica, text)[:2]
        acknowledged = list(orders)
        for replica in filter(cluster.is_running, cluster.ids):
            stored, token = set(), None
            while token != "":
                page = cluster.read_with_retries(
                    replica, "/v1/events/gig/orders?limit=1000" + (f"&page_token={token}" if token else ""))
                require_condition(page["outcome"] == "ok", f"{page}; {violations}")
                stored |= {(order["seats"][0], order["order_id"]) for order in page["orders"]}
                token = page.get("next_page_token", "")
            if lost := set(acknowledged) - stored:
                violations.append(f"{replica} lacks {len(lost)} orders")
        log_step(f"checked {len(acknowledged)} orders")
        return "\n".join(violations[:20])


run_scenario(run_test)
