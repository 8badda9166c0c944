#!/usr/bin/env python3
"""D1, D3, F2, U2: power loss that reverts renames and deletions, ENOSPC and disk replacement under load.

SEED and DURATION_S select the run.
"""
import hashlib
import random

from fault_harness import *
from load import Load, check_record

NAME_PATTERNS = ["", "snapshot", "snapshot", "feed", "file-ids", "log-", ".tmp", "tokyo", "incoming"]


def shorten_entry(entry):
    request = entry.get("write", {}).get("request", {})
    if "data" in request:
        request["data"] = hashlib.md5(request["data"].encode()).hexdigest()
    return entry


def read_feed(cluster, replica):
    entries, index = [], 1
    while True:
        page = cluster.read_with_retries(replica, f"/v1/log?from={index}&limit=10000")
        if page["outcome"] != "ok":
            log_step(replica, page)
            return entries
        entries += map(shorten_entry, page["entries"])
        index = page["next_index"]
        if index > page["index"]:
            return entries


def run_test():
    generator = random.Random(int(os.environ.get("SEED", "1")))
    with Cluster(topology=THREE_REPLICAS) as cluster:
        load = Load(cluster, 6)

        def append_records():
            client = Client(cluster, "tokyo-1")
            while not load.stopped.wait(0.008) and client.sequence < 9000:
                client.sequence += 1
                body = {"client_id": client.client_id, "sequence": client.sequence,
                        "data": base64.b64encode(os.urandom(60000)).decode()}
                while cluster.send_post(random.choice(cluster.ids), "/v1/log", body)["outcome"] != "ok":
                    time.sleep(0.1)
        threading.Thread(target=append_records, daemon=True).start()
        deadline = time.monotonic() + int(os.environ.get("DURATION_S", "300"))
        while time.monotonic() < deadline:
            targets = generator.sample(cluster.ids, generator.choice([1, 3, 3]))
            wiped = len(targets) == 1 and generator.random() < 0.5
            if wiped:
                wait_until(lambda: cluster.get_status(targets[0]).get("restart_safe"), 120, "restart_safe")
                cluster.wipe_replicas(*targets)
                cluster.start_replicas(*targets)
            for attempt in range(generator.randint(1, 3)):
                action = generator.choice([POWER_LOSS, POWER_LOSS, FAIL_ENOSPC])
                pattern = generator.choice(NAME_PATTERNS)
                operations = generator.choice([SYNC, SYNC | RENAME | UNLINK, RENAME | UNLINK, MODIFY])
                for target in targets:
                    cluster.set_disk_fault(target, action, operations, pattern, generator.randint(0, 6))
                poll_until(lambda: sum(map(cluster.is_running, targets)) <= len(targets) // 2, 8)
                for target in targets:
                    cluster.set_disk_fault(target, POWER_LOSS)
                time.sleep(0.3)
                cluster.kill_replicas(*targets)
                for target in targets:
                    cluster.set_disk_fault(target, NONE)
                cluster.start_replicas(*targets)
                log_step(targets, wiped, action, pattern, operations)
            cluster.wait_until_ready(timeout_s=120)
            time.sleep(2)
        load.stop_load()
        time.sleep(10)
        entries = read_feed(cluster, cluster.ids[0])
        violations = check_record(load, entries)
        for replica in cluster.ids:
            if replica != cluster.ids[0] and read_feed(cluster, replica)[:len(entries)] != entries:
                violations.append(f"the feed of {replica} differs")
            violations += [line for text in ("is corrupt", "is missing", "COPY_DETECTED", "has seen", "IllegalState")
                           for line in cluster.find_log_lines(replica, text)]
        log_step(len(load.writes), "writes,", len(entries), "entries")
        return "; ".join(violations[:10])


if __name__ == "__main__":
    run_scenario(run_test)
