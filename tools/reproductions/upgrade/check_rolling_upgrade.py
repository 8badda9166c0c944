#!/usr/bin/env python3
"""CHECK-5, U10: the procedure of docs/upgrades.md between two builds, under load and faults.

It upgrades all replicas but one, injects faults, rolls back, upgrades all, and starts the old build once more.
RELEASED_CHECKOUT is the previous release. SEED, FAULT_DURATION_S, REPLICA_COUNT (9 or 3) and SETTINGS select the run.
--control injects no fault.
"""
import random

from load import Load, check_record
from mixed_cluster import *

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", "9"))
FAULTS = ["move", "kill_leader", "wipe", "copy", "pause_leader", "isolate_leader", "cut_from_leader", "kill_all", "pin"]


def inject_fault(cluster, generator, fault, violations):
    leader = wait_until(cluster.find_leader, 30, "a leader")
    followers = [replica for replica in cluster.ids if replica != leader]
    target = generator.choice([item for item in followers if cluster.builds[item] != cluster.builds[leader]] or followers)
    log_step(fault, "leader", leader, cluster.builds[leader], "target", target, cluster.builds[target])
    if fault == "move":
        cluster.move_leader(target)
    elif fault == "kill_leader":
        cluster.kill_replicas(leader)
        cluster.start_replicas(leader)
    elif fault == "kill_all":
        cluster.kill_replicas(*cluster.ids)
        cluster.start_replicas(*cluster.ids)
    elif fault == "wipe":
        cluster.wipe_replicas(target)
        cluster.start_replicas(target)
    elif fault == "copy":
        directory = cluster.get_data_directory(target)
        cluster.kill_replicas(target)
        shutil.copytree(directory, cluster.root / "copy")
        cluster.start_replicas(target)
        cluster.wait_until_ready()
        cluster.wipe_replicas(target)
        (cluster.root / "copy").rename(directory)
        cluster.start_replicas(target)
    elif fault == "pause_leader":
        cluster.send_signal(signal.SIGSTOP, leader)
        time.sleep(3)
        cluster.send_signal(signal.SIGCONT, leader)
    elif fault in ("isolate_leader", "cut_from_leader"):
        cluster.inject_link_fault(*(["cut", leader, "--peers", target] if fault == "cut_from_leader" else ["isolate", leader]))
        time.sleep(4)
        cluster.inject_link_fault("heal")
    elif fault == "pin":
        for path, body in (("policy", {"replication_quorum": generator.choice([0, 4, 5] if REPLICA_COUNT == 9 else [0, 2])}),
                           ("policy", {"read_strategy": generator.choice(["auto", "auto", "leader", "quorum"])}),
                           ("announce", {"region": "seoul", "delay_ms": 4000})):
            response = cluster.read_with_retries(target, "/v1/admin/" + path, body)
            if response["outcome"] != "ok":
                violations.append(f"{body} at {target} returned {response}")
    cluster.wait_until_ready()
    time.sleep(1)


def check_command_lines(cluster, violations):
    for build in (OLD, NEW):
        replica = next((item for item in cluster.ids if cluster.builds[item] != build), cluster.ids[0])
        backup_path = cluster.root / f"{time.monotonic_ns()}.backup"
        commands = [(build, [*arguments, "--endpoints", cluster.get_endpoint(replica)]) for arguments in (
            ["status"], ["log", "--event", "load-0"], ["event", "list"], ["controller", "explain"],
            ["quorum", "set", "auto"], ["backup", backup_path, "--feed-from", cluster.get_status(replica)["commit_index"] - 5])]
        commands.append((NEW if build == OLD else OLD, ["log", "--backup", backup_path, "--limit", 5]))
        for command_build, arguments in commands:
            result = cluster.run_cli(*arguments, build=command_build)
            log_step("the", command_build, "command line:", arguments[0], "exited with", result.returncode)
            if result.returncode:
                violations.append(f"the {command_build} build's {arguments} failed: {result.stderr}")


def check_refusal(cluster, violations):
    def compute_digests():
        return {path.name: hashlib.md5(path.read_bytes()).hexdigest() for path in directory.iterdir()}
    replica = cluster.ids[1]
    directory = cluster.get_data_directory(replica)
    for is_wiped in (False, True):
        cluster.kill_replicas(replica)
        digests = compute_digests()
        if is_wiped:
            shutil.rmtree(directory)
        refusal_count = len(cluster.find_log_lines(replica, "too old"))
        cluster.start_replicas(replica, build=OLD)
        if (not poll_until(lambda: not cluster.is_running(replica), 30)
                or len(cluster.find_log_lines(replica, "too old")) == refusal_count):
            violations.append(f"the old build was not refused (is_wiped={is_wiped})")
        elif not is_wiped and compute_digests() != digests:
            violations.append(f"the refused build changed {set(compute_digests().items()) ^ set(digests.items())}")
        cluster.replace_build(NEW, replica)


def run_test():
    generator, violations = random.Random(int(os.environ.get("SEED", "1"))), []
    with TokenCluster(os.environ.get("SETTINGS", "").split(),
                      topology=None if REPLICA_COUNT == 9 else THREE_REPLICAS) as cluster:
        old_versions = cluster.get_protocol_versions()
        load = Load(cluster)
        append_padding(cluster, cluster.ids[0], 26)
        pending_faults = []

        def inject_next_fault():
            pending_faults[:] = pending_faults or generator.sample(FAULTS, len(FAULTS))
            if not IS_CONTROL:
                inject_fault(cluster, generator, pending_faults.pop(), violations)

        def replace_builds(build, replicas, with_faults):
            for replica in replicas:
                wait_until(lambda: cluster.get_status(replica).get("restart_safe") or REPLICA_COUNT == 3,
                           60, f"restart_safe of {replica}")
                start = time.monotonic()
                cluster.replace_build(build, replica)
                log_step(replica, "runs the", build, "build; unknown outcomes elsewhere:",
                         sum(item[0] > start and item[1] != replica for item in load.unknown_attempts))
                if with_faults:
                    inject_next_fault()

        upgraded = generator.sample(cluster.ids, REPLICA_COUNT - 1)
        replace_builds(NEW, upgraded, True)
        append_padding(cluster, cluster.ids[0], 26)
        deadline = time.monotonic() + int(os.environ.get("FAULT_DURATION_S", "40"))
        while time.monotonic() < deadline and not IS_CONTROL:
            inject_next_fault()
        check_command_lines(cluster, violations)
        if cluster.get_protocol_versions() != old_versions:
            return f"the cluster version rose early: {cluster.get_protocol_versions()}"
        replace_builds(OLD, upgraded, False)
        replace_builds(NEW, generator.sample(cluster.ids, REPLICA_COUNT), False)
        if not poll_until(lambda: cluster.get_protocol_versions().isdisjoint(old_versions), 20):
            violations.append("the cluster version did not rise")
        check_refusal(cluster, violations)
        check_command_lines(cluster, violations)
        load.stop_load()
        entries = cluster.read_feed(cluster.ids[0])
        violations += [f"the feed of {item} differs" for item in cluster.ids[1:]
                       if cluster.read_feed(item)[:len(entries)] != entries]
        violations += check_record(load, entries)
        violations += [f"{item}: {line[:300]}" for item in cluster.ids
                       for line in cluster.find_log_lines(item, '"ERROR"') if "too old" not in line]
        end_times = sorted(write[1] for write in load.writes)
        log_step(len(load.writes), "writes,", len(load.reads), "reads by", {read[3].get("read_strategy") for read in load.reads},
                 "; longest interval without a write: %.1f s" % max(b - a for a, b in zip(end_times, end_times[1:])))
        return "\n".join(violations[:20])


run_scenario(run_test)
