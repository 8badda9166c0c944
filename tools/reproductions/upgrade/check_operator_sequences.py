#!/usr/bin/env python3
"""Runs random, interrupted operator procedures under load, and checks orders, feeds, archives and pins.

SEED, REPLICA_COUNT (3, 5 or 9), DURATION_S, BUILD and OPERATIONS select the run. --control omits the interruptions.
"""
import random
from mixed_cluster import *

generator = random.Random(int(os.environ.get("SEED", "1")))
COUNT = int(os.environ.get("REPLICA_COUNT", "3"))
TOLERATED = 1 if COUNT == 3 else 2
TOPOLOGY = {3: THREE_REPLICAS, 9: None, 5: "regions: {tokyo: 2, seoul: 1, frankfurt: 2}\nrtt_ms: {tokyo: {seoul: 20, frankfurt: 120}, seoul: {frankfurt: 130}}\n"}[COUNT]
violations = []


def report_violation(*values):
    violations.append(" ".join(map(str, values))[:900])
    log_step("VIOLATION", violations[-1])


class Run:
    def __init__(self, cluster):
        self.cluster, self.orders, self.writes = cluster, {}, {}
        self.first_index, self.archive_index, self.epoch, self.pins = 1, 0, 0, {}
        self.paused, self.locks = False, [threading.Lock() for _ in range(4)]
        self.interrupter = None
        Client(cluster, cluster.ids[0]).execute_write("/v1/events", event_id="gig", sections=[{"name": "a", "seats": 500000}])
        for lock in self.locks:
            threading.Thread(target=self.run_buyer, args=(lock,), daemon=True).start()

    def send_anywhere(self, path, body=None):
        while True:
            response = self.cluster.send_request(random.choice(self.cluster.ids), path, body)
            if response["outcome"] not in ("unknown", "unreachable") or response.get("reason") == "session_expired":
                return response
            time.sleep(0.1)

    def run_buyer(self, lock):
        epoch = -1
        while True:
            time.sleep(0.03)
            if self.paused:
                continue
            with lock:
                if epoch != self.epoch:
                    epoch, sequence, client_id = self.epoch, 0, self.send_anywhere("/v1/clients", {})["client_id"]
                sequence += 1
                reference = os.urandom(8).hex()
                response = self.send_anywhere("/v1/events/gig/orders", dict(client_id=client_id, sequence=sequence, buyer="b", count=1, payment_reference=reference))
                if response.get("reason") == "session_expired" and epoch != self.epoch:
                    continue
                if response["outcome"] != "ok" or response["index"] in self.writes:
                    report_violation("write", response)
                    epoch = -1
                    continue
                self.orders[response["order_id"]] = (reference, response["seats"])
                self.writes[response["index"]] = reference
                read = self.send_anywhere("/v1/events/gig/orders/" + response["order_id"])
                if read.get("payment_reference") != reference and epoch == self.epoch:
                    report_violation("read", response, read)

    def pause_load(self):
        self.paused = True
        for lock in self.locks:
            require_condition(lock.acquire(timeout=60), "a write has no outcome")
            lock.release()
        time.sleep(1.3)

    def interrupt_transfers(self):
        """Delays snapshot installs, and signals the leader or another replica while they run."""
        cluster = self.cluster
        for replica in cluster.ids:
            if generator.random() < 0.6:
                cluster.set_disk_fault(replica, DELAY, SYNC, generator.choice(["snapshot", "snapshot", "incoming"]), 0, generator.choice([1000, 3000, 6000]))
        plan = [(generator.uniform(0, 4), generator.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP]), generator.choice([None, generator.choice(cluster.ids)])) for _ in range(2)]

        def run_plan():
            for delay_s, number, replica in plan:
                leader = poll_until(cluster.find_leader, 25 if plan[0][0] == delay_s else 1, 0.2)
                time.sleep(delay_s)
                if target := replica or leader:
                    log_step("  signal", number.name, target, "leader", leader)
                    cluster.send_signal(number, target)
                    if number == signal.SIGSTOP:
                        time.sleep(4)
                        cluster.send_signal(signal.SIGCONT, target)
        self.interrupter = threading.Thread(target=run_plan, daemon=True)
        self.interrupter.start()

    def arm_faults(self):
        if os.environ.get("SLOW_TRANSFERS") and not IS_CONTROL:
            return self.interrupt_transfers()
        for replica in self.cluster.ids if not IS_CONTROL and generator.random() < 0.75 else ():
            if generator.random() < 0.5:
                pattern, limit = generator.choice([("", 80), ("", 25), ("log", 25), ("snapshot", 8), ("feed", 8), ("absent", 2), ("formation-id", 3), ("formation-id", 3), ("identity", 2)])
                fault = (generator.choice([KILL, POWER_LOSS]), MODIFY, pattern, generator.randrange(limit))
                log_step("  arm", replica, fault)
                self.cluster.set_disk_fault(replica, *fault)

    def disarm_faults(self):
        for replica in self.cluster.ids:
            self.cluster.set_disk_fault(replica, NONE)

    def restart_stopped(self):
        cluster = self.cluster
        for replica in cluster.ids:
            if not cluster.is_running(replica):
                code = cluster.children[replica].returncode if replica in cluster.children else -9
                tail = cluster.read_process_log(replica).rsplit("--- start", 1)[-1]
                if "too old" in tail and cluster.builds[replica] == OLD:
                    log_step("  too old:", replica)
                    cluster.builds[replica] = NEW
                elif code not in (-9, 0, 143):
                    report_violation("exit", replica, cluster.builds[replica], code, tail[-600:])
                    require_condition(len(violations) < 12, "too many violations")
                log_step("  restart", replica)
                cluster.set_disk_fault(replica, NONE)
                cluster.start_replicas(replica)

    def settle_cluster(self, may_recover=False):
        cluster, start, last_attempt = self.cluster, time.monotonic(), 0
        for _ in range(2):
            while True:
                running = [item for item in cluster.ids if cluster.is_running(item)]
                if os.environ.get("STAY_DOWN") and COUNT - TOLERATED <= len(running) < COUNT:
                    self.disarm_faults()
                    if poll_until(lambda: all(cluster.get_status(item).get("ready") for item in running), 15, 0.3):
                        log_step("  verify only", running)
                        self.verify_state(running)
                self.restart_stopped()
                statuses = [cluster.get_status(replica) for replica in cluster.ids]
                if all(status.get("ready") for status in statuses) and not (self.interrupter and self.interrupter.is_alive()):
                    break
                if time.monotonic() - start > 100:
                    for status in statuses:
                        log_step({key: status.get(key) for key in ("id", "role", "term", "commit_index", "not_ready_reason", "diagnosis")})
                    raise SetupError(f"not ready; builds {cluster.builds}")
                if may_recover and time.monotonic() - last_attempt > 1.5 and all("term" in status for status in statuses):
                    replica = random.choice(cluster.ids)
                    response = cluster.send_post(replica, "/v1/admin/recover", {"confirm": False})
                    if response["outcome"] == "ok":
                        self.kept_index = min(self.kept_index, response["index"]) if last_attempt else response["index"]
                        if not last_attempt:
                            self.first_kept_index = response["index"]
                            self.arm_faults()
                        self.epoch += 1
                        log_step("  advice", {str(status.get("diagnosis", {}).get("advice"))[:70] for status in statuses})
                        log_step("  recover", response.get("text", "")[:230], cluster.send_post(replica, "/v1/admin/recover", {"confirm": True})["outcome"])
                        last_attempt = time.monotonic()
                time.sleep(0.3)
            self.disarm_faults()
            time.sleep(0.3)
        log_step("  ready after %.1f s" % (time.monotonic() - start))

    def verify_state(self, replicas=None):
        cluster, orders, writes = self.cluster, dict(self.orders), dict(self.writes)
        feeds = []
        for replica in replicas or generator.sample(cluster.ids, 3):
            actual, token = {}, ""
            while True:
                page = cluster.read_with_retries(replica, "/v1/events/gig/orders?limit=1000" + (token and "&page_token=" + token))
                actual.update({order["order_id"]: (order["payment_reference"], order["seats"]) for order in page.get("orders", [])})
                if not (token := page.get("next_page_token")):
                    break
            lost = [key for key in orders if actual.get(key) != orders[key]]
            if lost or len({value[0] for value in actual.values()}) != len(actual):
                report_violation("lost or repeated orders", replica, len(lost), lost[:5])
            entries, index = [], self.first_index
            while True:
                page = cluster.read_with_retries(replica, f"/v1/log?from={index}&limit=10000&event=gig")
                if page["outcome"] != "ok":
                    report_violation("feed", replica, cluster.builds[replica], index, page)
                    break
                entries += page["entries"]
                index = page["next_index"]
                if index > page["index"]:
                    break
            logged = {entry["index"]: entry.get("write", {}).get("request", {}).get("payment_reference") for entry in entries}
            missing = [index for index in writes if index >= self.first_index and logged.get(index) != writes[index]]
            if missing:
                report_violation("feed lacks", replica, len(missing), missing[:5])
            feeds.append([(entry["index"], entry.get("term"), entry["kind"]) for entry in entries if entry["kind"] == "write"])
            policy = cluster.get_status(replica).get("policy", {})
            for key, value in self.pins.items():
                if policy.get(key) != value:
                    report_violation("pin", replica, cluster.builds[replica], key, value, policy)
        length = min(map(len, feeds))
        if any(feed[:length] != feeds[0][:length] for feed in feeds):
            report_violation("the feeds differ")

    def get_protocol(self):
        return max(self.cluster.get_protocol_versions())

    def inspect_directory(self, replica):
        result = self.cluster.run_cli("log", "--data-directory", self.cluster.get_data_directory(replica), "--limit", 1, build=NEW)
        if result.returncode:
            report_violation("inspection", replica, self.cluster.builds[replica], result.stdout, result.stderr)

    def run_swap(self):
        cluster = self.cluster
        replica = generator.choice(cluster.ids)
        build = NEW if cluster.builds[replica] == OLD or self.get_protocol() == 3 else OLD
        if build == NEW and list(cluster.builds.values()).count(OLD) == 1:
            build = cluster.builds[replica]
        cluster.kill_replicas(replica, signal_number=generator.choice([signal.SIGTERM, signal.SIGKILL]))
        log_step("  ", replica, "to", build)
        self.inspect_directory(replica)
        self.arm_faults()
        cluster.start_replicas(replica, build=build)

    def run_upgrade(self):
        cluster = self.cluster
        for replica in [item for item in cluster.ids if cluster.builds[item] == OLD]:
            cluster.kill_replicas(replica, signal_number=signal.SIGTERM)
            self.arm_faults()
            cluster.start_replicas(replica, build=NEW)
            self.settle_cluster()
        if not poll_until(lambda: self.get_protocol() == 3, 20):
            report_violation("the version did not rise")

    def run_wipe(self):
        replica = generator.choice(self.cluster.ids)
        log_step("  wipe", replica)
        self.cluster.wipe_replicas(replica)
        self.arm_faults()
        self.cluster.start_replicas(replica)

    def run_corrupt(self):
        cluster = self.cluster
        replica = generator.choice([item for item in cluster.ids if cluster.builds[item] == NEW] or cluster.ids)
        may_roll_back = any(cluster.builds[item] == OLD for item in cluster.ids)
        cluster.kill_replicas(replica)
        paths = [path for path in sorted(cluster.get_data_directory(replica).iterdir()) if path.stat().st_size]
        path = generator.choice([item for item in paths if item.name.startswith(generator.choice(["snap", "feed", "log", ""]))] or paths)
        offset = generator.choice([-1, generator.randrange(min(path.stat().st_size, 30000))])
        log_step("  corrupt", replica, path.name, offset)
        if offset < 0:
            path.unlink()
        else:
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), b"\xa5\x5a", offset)
        self.arm_faults()
        cluster.start_replicas(replica)
        if may_roll_back and generator.random() < 0.5:
            poll_until(lambda: "term" in cluster.get_status(replica), 15)
            cluster.kill_replicas(replica)
            cluster.start_replicas(replica, build=OLD)
        self.settle_cluster()
        time.sleep(3)

    def run_delete_log(self):
        cluster = self.cluster
        replica = generator.choice([item for item in cluster.ids if cluster.builds[item] == NEW] or [None])
        if replica:
            cluster.kill_replicas(replica)
            for path in list(cluster.get_data_directory(replica).glob("log-*")):
                path.unlink()
            if generator.random() < 0.3:
                (cluster.get_data_directory(replica) / "formation-id").unlink(missing_ok=True)
                cluster.set_disk_fault(replica, generator.choice([KILL, POWER_LOSS]), MODIFY, "formation-id", generator.randrange(3))
            else:
                self.arm_faults()
            cluster.start_replicas(replica)
            self.settle_cluster()
            time.sleep(2)

    def run_padding(self):
        if "log_retention" in os.environ.get("SETTINGS", ""):  # 64MiB retains the last padding.
            self.first_index = max([self.first_index, *self.writes])
            self.archive_index = max(self.archive_index, self.first_index - 1)
        append_padding(self.cluster, self.cluster.find_leader() or self.cluster.ids[0], 26)

    def run_kill_all(self):
        self.cluster.kill_replicas(*self.cluster.ids)
        self.arm_faults()
        self.cluster.start_replicas(*self.cluster.ids)

    def run_pin(self):
        key, value = generator.choice([("read_strategy", generator.choice(["leader", "quorum"])), ("leader", generator.choice(self.cluster.ids))]
                                      + [("replication_quorum", generator.randint(3, 7))] * (COUNT // 9 * 2))
        response = self.send_anywhere("/v1/admin/policy", {key: value})
        log_step("  ", key, value, response["outcome"])
        if response["outcome"] == "ok" and key != "leader":
            self.pins["pinned_" + key] = value

    def run_archive(self):
        cluster = self.cluster
        replica, path = generator.choice(cluster.ids), cluster.root / "archive"
        is_offline = generator.random() < 0.5
        if is_offline:
            cluster.kill_replicas(replica)
        source = ["--config", cluster.get_configuration_path(replica)] if is_offline else ["--endpoints", cluster.get_endpoint(replica)]
        result = cluster.run_cli("backup", path, *source, "--json", "--feed-from", self.archive_index + 1, build=NEW)
        if is_offline:
            cluster.start_replicas(replica)
        if result.returncode:
            report_violation("archive", replica, cluster.builds[replica], is_offline, result.stdout, result.stderr[-400:])
        elif (index := json.loads(result.stdout)["index"]) > self.archive_index:
            result = cluster.run_cli("log", "--backup", path, "--json", "--from", self.archive_index + 1, "--event", "gig", build=NEW)
            logged = {entry["index"]: entry.get("write", {}).get("request", {}).get("payment_reference") for entry in map(json.loads, result.stdout.splitlines()) if "index" in entry}
            missing = [key for key, value in dict(self.writes).items() if self.archive_index < key <= index and logged.get(key) != value]
            if missing or result.returncode:
                report_violation("the archive lacks", missing[:5], result.stderr)
            self.archive_index = index
        path.unlink(missing_ok=True)

    def run_recover(self):
        cluster = self.cluster
        self.pause_load()
        lost = generator.sample(cluster.ids, generator.randint(TOLERATED + 1, COUNT - 1))
        stopped = generator.choice([lost, cluster.ids])
        log_step("  lost", lost, "stopped", len(stopped))
        cluster.kill_replicas(*stopped)
        cluster.wipe_replicas(*lost)
        cluster.start_replicas(*stopped)
        self.epoch += 1
        self.settle_cluster(True)

    def run_lossy(self):
        cluster = self.cluster
        lost = generator.sample(cluster.ids, generator.randint(TOLERATED + 1, COUNT - 1))
        for replica in generator.sample(cluster.ids, COUNT):
            if replica not in lost or generator.random() < 0.3:
                cluster.send_signal(signal.SIGSTOP, replica)
                time.sleep(generator.choice([0, 0.3, 2.5]))
        self.epoch += 1
        stopped = [item for item in cluster.ids if item in lost or generator.random() < 0.4]
        cluster.send_signal(signal.SIGSTOP, *cluster.ids)
        cluster.kill_replicas(*stopped)
        cluster.wipe_replicas(*lost)
        time.sleep(0.3)
        indexes, self.kept_index, self.first_kept_index = list(self.writes), 2 ** 62, 2 ** 62
        log_step("  lost", lost, "stopped", stopped)
        cluster.start_replicas(*stopped)
        time.sleep(generator.choice([0, 6]))
        cluster.send_signal(signal.SIGCONT, *cluster.ids)
        self.settle_cluster(True)
        if self.kept_index < self.first_kept_index:
            report_violation("the kept index fell", self.first_kept_index, self.kept_index)
        lost_indexes = [index for index in indexes if index > self.kept_index]
        log_step("  lost writes:", len(lost_indexes))
        for index in lost_indexes:
            reference = self.writes.pop(index)
            del self.orders[f"o{index}"]
            response = self.send_anywhere(f"/v1/events/gig/orders/o{index}")
            if response["outcome"] == "ok" and response["payment_reference"] != reference:
                report_violation("a lost id names another order", response)

    def run_restore(self):
        cluster = self.cluster
        self.pause_load()
        replica, target, path = generator.choice(cluster.ids), generator.choice(cluster.ids), cluster.root / "full"
        is_offline = generator.random() < 0.5
        if is_offline:
            cluster.kill_replicas(*cluster.ids)
        source = ["--config", cluster.get_configuration_path(replica)] if is_offline else ["--endpoints", cluster.get_endpoint(replica), "--no-feed"]
        result = cluster.run_cli("backup", path, *source, build=NEW)
        if result.returncode:
            report_violation("backup", replica, cluster.builds[replica], is_offline, result.stderr[-500:])
        cluster.wipe_replicas(*cluster.ids)
        self.epoch += 1
        for item in cluster.ids:
            cluster.update_configuration(item, cluster_id=f"restored-{self.epoch}")
        build = OLD if OLD in cluster.builds.values() or (cluster.initial_build == OLD and generator.random() < 0.7) else NEW
        result = cluster.run_cli("restore", path, "--config", cluster.get_configuration_path(target), build=build)
        if result.returncode and build == OLD:
            log_step("  the old restore failed:", result.stderr.strip(), cluster.builds, replica, is_offline)
            build = NEW
            result = cluster.run_cli("restore", path, "--config", cluster.get_configuration_path(target), build=build)
        require_condition(result.returncode == 0, result.stderr)
        cluster.builds = {item: NEW if build == NEW else OLD if item == target else generator.choice([OLD, NEW]) for item in cluster.ids}
        log_step("  from", replica, is_offline, "to", target, cluster.builds)
        self.first_index = int(result.stdout.split("continues at index ")[1].split(";")[0])
        self.archive_index, self.pins = self.first_index - 1, {}
        path.unlink()
        self.arm_faults()
        self.paused = build == OLD
        cluster.start_replicas(*cluster.ids)


def run_test():
    operations = os.environ.get("OPERATIONS", "swap swap swap swap wipe wipe padding padding kill_all pin archive archive recover recover restore upgrade").split()
    with MixedCluster(os.environ.get("SETTINGS", "").split(), topology=TOPOLOGY, initial_build=os.environ.get("BUILD", OLD)) as cluster:
        cluster.builds = {item: cluster.builds[item] for item in cluster.ids}
        run = Run(cluster)
        while time.monotonic() - START_TIME < int(os.environ.get("DURATION_S", "240")) and len(violations) < 6:
            operation = generator.choice(operations)
            log_step(time.strftime("%T"), operation, "".join(build[0] for build in cluster.builds.values()))
            getattr(run, "run_" + operation)()
            run.settle_cluster()
            run.paused = False
            time.sleep(1)
            run.verify_state()
        log_step(len(run.writes), "writes")
    return "\n".join(violations)


run_scenario(run_test)
