#!/usr/bin/env python3
"""Runs concurrent operators and a buyer while 7 replicas are killed, paused and wiped.

It replays the acknowledged changes in log order, and compares every answer with that model.
It then checks that 3 replicas acknowledge no write after min_replication_quorum 4.
SEED and DURATION_S select the run. --control omits the faults.
"""
import random
import threading

from harness import *

SEED = int(os.environ.get("SEED", "1"))
DURATION_S = int(os.environ.get("DURATION_S", "90"))
OPERATOR_COUNT = 3
SEAT_COUNT = 100_000
POLICY_PATH = "/v1/admin/policy"
# From a request's field to the policy's field, and to its values.
SETTINGS = {"paused": ("paused", [True, False]),
            "read_strategy": ("pinned_read_strategy", ["", "leader", "quorum"]),
            "replication_quorum": ("pinned_replication_quorum", [0, 3, 4, 5]),
            "min_replication_quorum": ("min_replication_quorum", [0, 3, 4]),
            "leader": ("pinned_leader", ["", "", "", "a-1", "b-1"]),
            "excluded_leaders": ("excluded_leaders", ["", "", "a-1", "b-2"])}


class Change:
    def __init__(self, path, fields, subjects, opposed_subjects):
        self.path, self.fields = path, fields
        self.subjects, self.opposed_subjects = subjects, opposed_subjects
        self.responses = []
        self.start_time = self.end_time = self.revision = None


def create_change(generator, replica_ids):
    kind, region = generator.random(), generator.choice("ab")
    if kind < 0.05:
        return Change("/v1/admin/leader", {"replica_id": generator.choice(replica_ids)},
                      {"leader"}, {"leader"})
    if kind < 0.15:
        opening_ms = int(time.time() * 1000) + generator.randrange(3_600_000, 86_400_000)
        return Change("/v1/admin/announce", {"region": region, "opens_at_ms": opening_ms},
                      {"announce " + region}, {"cancel " + region})
    if kind < 0.2:
        return Change("/v1/admin/announce", {"region": region, "cancel": True},
                      {"cancel " + region}, {"announce " + region})
    keys = generator.sample(sorted(SETTINGS), generator.choice([1, 1, 2]))
    return Change(POLICY_PATH, {key: generator.choice(SETTINGS[key][1]) for key in keys},
                  set(keys), set(keys))


def send_until_decided(cluster, method, path, body=None):
    """Short timeouts leave copies of the request at paused replicas."""
    def send_attempt():
        response = send_request(cluster.ports[random.choice(cluster.ids)], method, path, body,
                                random.choice([0.02, 0.5, 2]))
        return response["outcome"] not in ("unknown", "unreachable") and response
    return wait_until(send_attempt, "an outcome of %s %s" % (path, body), 60, 0.02)


def run_operator(cluster, generator, stop_event, changes, reads):
    client_id = send_until_decided(cluster, "POST", "/v1/clients")["client_id"]
    own_changes = []
    while not stop_event.wait(0.05):
        start_time = time.monotonic()
        read = send_until_decided(cluster, "GET", POLICY_PATH)
        reads.append((start_time, time.monotonic(), read))
        change = create_change(generator, cluster.ids)
        own_changes.append(change)
        change.fields.update(client_id=client_id, sequence=len(own_changes),
                             first_unanswered_sequence=max(1, len(own_changes) - 20),
                             expected_revision=max(0, read["revision"] - generator.choice([0, 0, 3])))
        change.start_time = time.monotonic()
        change.responses.append(send_until_decided(cluster, "POST", change.path, change.fields))
        change.end_time = time.monotonic()
        changes.append(change)
        earlier = generator.choice(own_changes[-20:])
        earlier.responses.append(send_until_decided(cluster, "POST", earlier.path, earlier.fields))


def run_buyer(cluster, stop_event):
    session = Session(cluster, cluster.ids[0])
    session.create_event("gig", SEAT_COUNT)
    order_ids = []
    while not stop_event.wait(0.01):
        session.sequence += 1
        response = send_until_decided(cluster, "POST", "/v1/events/gig/orders", {
            "client_id": session.client_id, "sequence": session.sequence, "buyer": "ada",
            "seats": [len(order_ids)]})
        require_condition(response["outcome"] == "ok", "an order returned %s" % response)
        order_ids.append(response["order_id"])
    return order_ids


def signal_replicas(cluster, signal_number, replica_ids):
    for item in replica_ids:
        os.kill(cluster.get_pid(item), signal_number)


def inject_random_fault(cluster, generator):
    leader = wait_until(cluster.find_leader, "a leader")
    kind = generator.choice(["kill", "kill", "pause", "pause", "wipe", "kill all"])
    targets = cluster.ids if kind == "kill all" else sorted({leader, generator.choice(cluster.ids)})
    log_step(kind, targets)
    signal_replicas(cluster, signal.SIGSTOP if kind == "pause" else signal.SIGKILL, targets)
    time.sleep(generator.uniform(0.5, 4))
    if kind == "pause":
        signal_replicas(cluster, signal.SIGCONT, targets)
    else:
        if kind == "wipe":
            shutil.rmtree(cluster.get_data_directory(leader))
        cluster.inject_fault("restart", *targets)
    cluster.wait_until_ready()


def check_history(first_read, changes, reads):
    """Returns the violations, and the policy at each revision."""
    violations = []
    applied = sorted((change for change in changes if change.responses[0]["outcome"] == "ok"),
                     key=lambda change: change.responses[0]["index"])
    policies = {first_read["revision"]: first_read["policy"]}
    for revision, change in enumerate(applied, first_read["revision"] + 1):
        change.revision = revision
        policies[revision] = dict(policies[revision - 1], **{
            SETTINGS[key][0]: None if value == "" else value
            for key, value in change.fields.items() if key in SETTINGS})
    for change in changes:
        first = change.responses[0]
        if len({(item["outcome"], item.get("reason"), item.get("index"))
                for item in change.responses}) > 1:
            violations.append("%s returned %s" % (change.fields, change.responses))
        has_conflict = any(
            other.revision > change.fields["expected_revision"]
            and other.subjects & change.opposed_subjects
            and other.responses[0]["index"] < first.get("index", 0) for other in applied)
        if first["outcome"] != "invalid" and has_conflict != (first["outcome"] == "rejected"):
            violations.append("%s returned %s, has_conflict is %s" % (change.fields, first, has_conflict))
    for start_time, end_time, read in reads:
        if read["policy"] != policies.get(read["revision"]) or any(
                change.end_time < start_time if change.revision > read["revision"]
                else change.start_time > end_time for change in applied):
            violations.append("a read returned %s, expected %s" % (read, policies.get(read["revision"])))
    log_step(len(reads), "reads;", len(changes), "changes:",
             {outcome: sum(change.responses[0]["outcome"] == outcome for change in changes)
              for outcome in {change.responses[0]["outcome"] for change in changes}})
    return violations, policies


def check_minimum_quorum(cluster, generator):
    """Pauses 4 of the 7 replicas as soon as a follower has acknowledged the higher minimum."""
    violations = []
    for round_number in range(5):
        cluster.wait_until_ready()
        response = send_until_decided(cluster, "POST", POLICY_PATH, {
            "min_replication_quorum": 0, "replication_quorum": 3})
        require_condition(response["outcome"] == "ok", "the reset returned %s" % response)
        leader = wait_until(lambda: next(
            (item for item in cluster.ids if {"role": "leader", "replication_quorum": 3}.items()
             <= cluster.get_status(item).items()), None), "a replication quorum of 3")
        followers = generator.sample([item for item in cluster.ids if item != leader], 6)
        session = Session(cluster, leader)
        paused_pids = [cluster.get_pid(item) for item in followers[2:]]
        response = cluster.send_post(followers[0], POLICY_PATH,
                                     {"min_replication_quorum": 4, "replication_quorum": 0})
        for pid in paused_pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            write = cluster.send_post(leader, "/v1/events", {
                "client_id": session.client_id, "sequence": 1, "event_id": "on-%d" % round_number,
                "sections": [{"name": "floor", "seats": 1}]}, timeout_s=2)
        finally:
            signal_replicas(cluster, signal.SIGCONT, followers[2:])
        require_condition(response["outcome"] == "ok", "the minimum returned %s" % response)
        if write["outcome"] == "ok":
            violations.append("3 replicas acknowledged %s after %s" % (write, response))
    return violations


def run_operators(directory, cleanup):
    topology_path = os.path.join(directory, "topology.yaml")
    with open(topology_path, "w") as topology_file:
        topology_file.write("regions: {a: 4, b: 3}\nrtt_ms: {a: {b: 10}}\n")
    cluster = start_cluster(directory, cleanup, "--topology", topology_path)
    first_read = send_until_decided(cluster, "GET", POLICY_PATH)
    generator, stop_event, changes, reads = random.Random(SEED), threading.Event(), [], []
    with concurrent.futures.ThreadPoolExecutor(OPERATOR_COUNT + 1) as pool:
        buyer = pool.submit(run_buyer, cluster, stop_event)
        operators = [pool.submit(run_operator, cluster, random.Random(generator.random()),
                                 stop_event, changes, reads) for _ in range(OPERATOR_COUNT)]
        try:
            deadline = time.monotonic() + DURATION_S
            while time.monotonic() < deadline:
                time.sleep(generator.uniform(2, 5))
                if not IS_CONTROL:
                    inject_random_fault(cluster, generator)
        finally:
            stop_event.set()
    for operator in operators:
        operator.result()
    start_time = time.monotonic()
    last_read = send_until_decided(cluster, "GET", POLICY_PATH)
    violations, policies = check_history(
        first_read, changes, reads + [(start_time, time.monotonic(), last_read)])
    time.sleep(2)
    for item in cluster.ids:
        results = [entry["write"]["result"] for entry in cluster.read_feed(item)[0]
                   if entry["kind"] == "write"]
        if [result["order_id"] for result in results if "order_id" in result] != buyer.result():
            violations.append("the feed of %s has other orders than those acknowledged" % item)
        policy = cluster.get_status(item)["policy"]
        if policy != policies[max(policies)]:
            violations.append("%s has %s, expected %s" % (item, policy, policies[max(policies)]))
    log_step(len(buyer.result()), "orders")
    return violations[:10] + check_minimum_quorum(cluster, generator)


if __name__ == "__main__":
    run_scenario(run_operators)
