#!/usr/bin/env python3
"""U6, U7, U8: repeated recoveries under load, each interrupted by kills. SEED, DURATION_S and REPLICA_COUNT select the run."""
import random

from check_storage_faults import read_feed, shorten_entry
from fault_harness import *

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", "9"))


def run_test():
    generator = random.Random(int(os.environ.get("SEED", "1")))
    tolerated_count = 2 if REPLICA_COUNT == 9 else 1
    with Cluster(topology=None if REPLICA_COUNT == 9 else THREE_REPLICAS) as cluster:
        Client(cluster, "tokyo-1").execute_write("/v1/events", event_id="gig", sections=[{"name": "a", "seats": 100000}])
        orders, stopped, violations = [], threading.Event(), []

        def sell_seats(replica):
            client_id, sequence = None, 0
            while not stopped.wait(0.1):
                client_id = client_id or cluster.send_post(replica, "/v1/clients").get("client_id")
                sequence += 1
                body = {"client_id": client_id, "sequence": sequence, "buyer": os.urandom(6).hex(), "count": 1}
                while client_id and not stopped.is_set():
                    response = cluster.send_post(replica, "/v1/events/gig/orders", body)
                    if response["outcome"] == "ok":
                        orders.append((body, response))
                        break
                    if response.get("reason") == "session_expired":
                        client_id = None
                    elif response["outcome"] not in ("unknown", "unreachable"):
                        violations.append(f"{body} returned {response}")
                        break
                    time.sleep(0.1)
        for replica in cluster.ids:
            threading.Thread(target=sell_seats, args=(replica,), daemon=True).start()
        time.sleep(3)
        deadline = time.monotonic() + int(os.environ.get("DURATION_S", "300"))
        while time.monotonic() < deadline and not violations:
            append_padding(cluster, "tokyo-1", generator.randint(0, int(os.environ.get("MAX_PADDING_MIB", "0"))), 4)
            targets = generator.sample(cluster.ids, generator.randint(tolerated_count + 1, REPLICA_COUNT - 1))
            cluster.wipe_replicas(*targets)
            cluster.start_replicas(*targets)
            event = generator.choice(["ELECTION_STARTED", "ELECTION_WON", "RECOVERY_STARTED", "INDEX_RANGE_STARTED",
                                      "SNAPSHOT_INSTALLED", "REJOINED"])
            counts = {item: len(cluster.find_log_lines(item, event)) for item in cluster.ids}
            recovered = threading.Event()

            def interrupt_recovery():
                while not recovered.wait(0.01):
                    for item in cluster.ids:
                        if len(cluster.find_log_lines(item, event)) > counts[item]:
                            victims = generator.choice([[item], [item], cluster.ids, generator.sample(cluster.ids, 2)])
                            cluster.kill_replicas(*victims)
                            cluster.start_replicas(*victims)
                            return log_step("killed", victims, "at", event)
            interrupter = threading.Thread(target=interrupt_recovery, daemon=True)
            interrupter.start()
            timeout = time.monotonic() + 150
            while not all(cluster.get_status(item).get("ready") for item in cluster.ids):
                if time.monotonic() > timeout:
                    recovered.set()
                    return f"no recovery: {[(item, cluster.get_status(item).get('diagnosis')) for item in cluster.ids]}"
                response = cluster.send_post(generator.choice(cluster.ids), "/v1/admin/recover", {"confirm": True})
                if response["outcome"] == "ok":
                    log_step(response["text"][:40])
                time.sleep(1)
            recovered.set()
            interrupter.join()
            cluster.wait_until_ready()
            wait_until(lambda: all(cluster.get_status(item)["feed"]["complete_copies"] == REPLICA_COUNT
                                   for item in cluster.ids), 60, "complete feeds")
            acknowledged = list(orders)
            entries = read_feed(cluster, cluster.ids[0])
            violations += [f"the feed of {item} differs" for item in cluster.ids
                           if read_feed(cluster, item)[:len(entries)] != entries]
            entries_by_index = {entry["index"]: entry for entry in entries}
            lost_ranges = [range(entry["recovery"]["last_kept_index"] + 1, entry["index"])
                           for entry in entries if entry["kind"] == "recovery"]
            for body, response in acknowledged:
                write = entries_by_index.get(response["index"], {}).get("write")
                if not any(response["index"] in lost for lost in lost_ranges) and (
                        not write or write["request"]["buyer"] != body["buyer"]
                        or write["result"]["seats"] != response["seats"]):
                    violations.append(f"{response} is {write} in the feed")
            seats = [seat for entry in entries for seat in entry.get("write", {}).get("result", {}).get("seats", [])]
            if seats != list(range(len(seats))):
                violations.append("the feed's seats are not consecutive")
            path, replica = cluster.root / "check.backup", generator.choice(cluster.ids)
            if is_offline := generator.random() < 0.5:
                cluster.kill_replicas(replica)
            source = (["--config", cluster.get_configuration_path(replica)] if is_offline
                      else ["--endpoints", f"127.0.0.1:{cluster.ports[replica] - 1}"])
            results = [cluster.run_cli("backup", path, "--feed-from", 1, *source),
                       cluster.run_cli("log", "--backup", path, "--json")]
            violations += [result.stderr for result in results if result.returncode]
            if [shorten_entry(json.loads(line)) for line in results[1].stdout.splitlines()][:len(entries)] != entries:
                violations.append(f"the backup from {source} differs from the feed")
            path.unlink(missing_ok=True)
            if is_offline:
                cluster.start_replicas(replica)
                cluster.wait_until_ready()
            log_step("wiped", targets, len(lost_ranges), "recoveries,", len(acknowledged), "orders,", len(seats), "kept")
        stopped.set()
        return "; ".join(violations[:10])


run_scenario(run_test)
